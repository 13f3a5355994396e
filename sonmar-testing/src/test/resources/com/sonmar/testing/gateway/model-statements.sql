/* {"app": "dbt", "node_id": "model.shop.sales"} */ create schema if not exists "mart"
create table "sonmar"."mart"."raw" ("id" integer, "amount" float8, "status" text, "updated_at" timestamp without time zone)
insert into "sonmar"."mart"."raw" ("id", "amount", "status", "updated_at") values (1, 1.5, 'new', '2024-01-01T00:00:00'::timestamp), (2, 2.5, 'new', '2024-01-01T00:00:00'::timestamp)
BEGIN
create table "sonmar"."mart"."sales__dbt_tmp" as (with source as (select * from "sonmar"."mart"."raw") select id, cast(amount as numeric(28, 6)) as amount, amount::numeric as plain, status, 'x' as literal, null as nothing, updated_at - timestamp '2023-12-31' as age, array[id] as ids from source);
alter table "sonmar"."mart"."sales__dbt_tmp" rename to "sales"
create index if not exists "c5f1" on "sonmar"."mart"."sales" using btree (status)
comment on table "sonmar"."mart"."sales" is $dbt_comment_literal_block$Sales$dbt_comment_literal_block$
comment on column "sonmar"."mart"."sales".id is $dbt_comment_literal_block$It's the key$dbt_comment_literal_block$
COMMIT
drop table if exists "sonmar"."mart"."sales__dbt_backup" cascade
BEGIN
create view "sonmar"."mart"."totals__dbt_tmp" as (select status, sum(amount) as total from "sonmar"."mart"."sales" group by 1);
alter table "sonmar"."mart"."totals__dbt_tmp" rename to "totals"
COMMIT
BEGIN
create view "sonmar"."mart"."totals__dbt_tmp" as (select status, sum(amount) + 1 as total from "sonmar"."mart"."sales" group by 1);
alter table "sonmar"."mart"."totals" rename to "totals__dbt_backup"
alter table "sonmar"."mart"."totals__dbt_tmp" rename to "totals"
COMMIT
drop view if exists "sonmar"."mart"."totals__dbt_backup" cascade
select * from mart.totals
select distinct n.nspname, v.relname, s.relname from pg_class v join pg_namespace n on n.oid = v.relnamespace join pg_rewrite r on r.ev_class = v.oid join pg_depend d on d.objid = r.oid and d.classid = 'pg_rewrite'::regclass join pg_class s on s.oid = d.refobjid and s.oid <> v.oid where v.relkind in ('v', 'm') and n.nspname = 'mart'
BEGIN
create unlogged table "sonmar"."mart"."sales__dbt_tmp" as (select * from "sonmar"."mart"."raw");
alter table "sonmar"."mart"."sales" rename to "sales__dbt_backup"
alter table "sonmar"."mart"."sales__dbt_tmp" rename to "sales"
COMMIT
drop table if exists "sonmar"."mart"."sales__dbt_backup" cascade
select tablename, 'table' as type from pg_tables where schemaname ilike 'mart' union all select viewname, 'view' from pg_views where schemaname ilike 'mart' union all select matviewname, 'materialized_view' from pg_matviews where schemaname ilike 'mart' order by 1
create table "sonmar"."mart"."history" as (select *, md5(coalesce(cast(id as varchar), '') || '|' || coalesce(cast(updated_at as varchar), '')) as dbt_scd_id, updated_at as dbt_valid_from, coalesce(nullif(updated_at, updated_at), null) as dbt_valid_to from (select * from "sonmar"."mart"."raw") sbq);
truncate table "sonmar"."mart"."raw"
insert into mart.raw values (2, 3.5, 'paid', '2024-01-02'), (3, 4.5, 'new', '2024-01-02')
create temporary table "sales__dbt_tmp1" as (select *, 'web'::varchar(8) as channel from "sonmar"."mart"."raw" where updated_at > (select max(updated_at) from "sonmar"."mart"."sales"));
BEGIN
select column_name, data_type, character_maximum_length, numeric_precision, numeric_scale from INFORMATION_SCHEMA.columns where table_name = 'sales__dbt_tmp1' order by ordinal_position
select column_name, data_type from "sonmar".INFORMATION_SCHEMA.columns where table_name = 'sales' and table_schema = 'mart' order by ordinal_position
alter table "sonmar"."mart"."sales" add column "channel" character varying(4), add column "unused" integer
alter table "sonmar"."mart"."sales" add column "channel__dbt_alter" character varying(8); update "sonmar"."mart"."sales" set "channel__dbt_alter" = "channel"; alter table "sonmar"."mart"."sales" drop column "channel" cascade; alter table "sonmar"."mart"."sales" rename column "channel__dbt_alter" to "channel"
delete from "sonmar"."mart"."sales" as DBT_INTERNAL_DEST where (id, amount) in (select distinct id, amount - 1 from "sales__dbt_tmp1" as DBT_INTERNAL_SOURCE); insert into "sonmar"."mart"."sales" ("id", "amount", "status", "updated_at", "channel") (select "id", "amount", "status", "updated_at", "channel" from "sales__dbt_tmp1")
COMMIT
merge into "sonmar"."mart"."sales" as DBT_INTERNAL_DEST using "sales__dbt_tmp1" as DBT_INTERNAL_SOURCE on ((DBT_INTERNAL_SOURCE.id = DBT_INTERNAL_DEST.id)) when matched then update set "id" = DBT_INTERNAL_SOURCE."id", "status" = DBT_INTERNAL_SOURCE."status" || '!' when not matched then insert ("id", "status") values ("id", "status")
merge into "sonmar"."mart"."sales" as DBT_INTERNAL_DEST using "sales__dbt_tmp1" as DBT_INTERNAL_SOURCE on (FALSE) when not matched then insert ("id", "status") values ("id", "status")
select * from mart.sales order by id, amount
BEGIN
create temporary table "history__dbt_tmp2" as (with current_rows as (select *, id as dbt_unique_key from "sonmar"."mart"."history" where dbt_valid_to is null), source_rows as (select *, md5(id || '|' || updated_at) as dbt_scd_id from "sonmar"."mart"."raw") select 'insert' as dbt_change_type, s.*, s.updated_at as dbt_valid_from, nullif(s.updated_at, s.updated_at) as dbt_valid_to from source_rows s left outer join current_rows c on c.dbt_unique_key = s.id where c.dbt_unique_key is null or c.dbt_valid_from < s.updated_at union all select 'update', s.id, s.amount, s.status, s.updated_at, c.dbt_scd_id, s.updated_at, s.updated_at from source_rows s join current_rows c on c.dbt_unique_key = s.id where c.dbt_valid_from < s.updated_at and now()::timestamp without time zone > s.updated_at);
update "sonmar"."mart"."history" set dbt_valid_to = DBT_INTERNAL_SOURCE.dbt_valid_to from "history__dbt_tmp2" as DBT_INTERNAL_SOURCE where DBT_INTERNAL_SOURCE.dbt_scd_id::text = "sonmar"."mart"."history".dbt_scd_id::text and DBT_INTERNAL_SOURCE.dbt_change_type::text in ('update'::text, 'delete'::text) and "sonmar"."mart"."history".dbt_valid_to is null; insert into "sonmar"."mart"."history" ("id", "status", "dbt_scd_id", "dbt_valid_from", "dbt_valid_to") select DBT_INTERNAL_SOURCE."id", DBT_INTERNAL_SOURCE."status", DBT_INTERNAL_SOURCE."dbt_scd_id", DBT_INTERNAL_SOURCE."dbt_valid_from", DBT_INTERNAL_SOURCE."dbt_valid_to" from "history__dbt_tmp2" as DBT_INTERNAL_SOURCE where DBT_INTERNAL_SOURCE.dbt_change_type::text = 'insert'::text;
COMMIT
select * from mart.history order by id, dbt_valid_from
create user modeler
grant select on "sonmar"."mart"."sales" to modeler
select grantee, privilege_type from "sonmar".INFORMATION_SCHEMA.role_table_grants where grantor = current_role and grantee != current_role and table_schema = 'mart' and table_name = 'sales'
select count(*) as failures, count(*) != 0 as should_warn from (select id from "sonmar"."mart"."sales" where id is not null group by id having count(*) > 1) dbt_internal_test
select * from (select id from mart.sales) as __dbt_sbq where false limit 0
drop schema if exists "mart" cascade
