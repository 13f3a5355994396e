-- The columns of PostgreSQL 15's catalogs, with bigint for oid and text for name, "char" and regproc.
CREATE TABLE pg_catalog.pg_am (oid bigint, amname text, amhandler text, amtype text);
CREATE TABLE pg_catalog.pg_attrdef (oid bigint, adrelid bigint, adnum smallint, adbin text);
CREATE TABLE pg_catalog.pg_attribute (attrelid bigint, attname text, atttypid bigint, attstattarget integer, attlen
    smallint, attnum smallint, attndims integer, attcacheoff integer, atttypmod integer, attbyval boolean, attalign
    text, attstorage text, attcompression text, attnotnull boolean, atthasdef boolean, atthasmissing boolean,
    attidentity text, attgenerated text, attisdropped boolean, attislocal boolean, attinhcount integer, attcollation
    bigint, attacl text[], attoptions text[], attfdwoptions text[], attmissingval text);
CREATE TABLE pg_catalog.pg_auth_members (roleid bigint, member bigint, grantor bigint, admin_option boolean);
CREATE TABLE pg_catalog.pg_class (oid bigint, relname text, relnamespace bigint, reltype bigint, reloftype bigint,
    relowner bigint, relam bigint, relfilenode bigint, reltablespace bigint, relpages integer, reltuples real,
    relallvisible integer, reltoastrelid bigint, relhasindex boolean, relisshared boolean, relpersistence text, relkind
    text, relnatts smallint, relchecks smallint, relhasrules boolean, relhastriggers boolean, relhassubclass boolean,
    relrowsecurity boolean, relforcerowsecurity boolean, relispopulated boolean, relreplident text, relispartition
    boolean, relrewrite bigint, relfrozenxid bigint, relminmxid bigint, relacl text[], reloptions text[], relpartbound
    text);
CREATE TABLE pg_catalog.pg_collation (oid bigint, collname text, collnamespace bigint, collowner bigint,
    collprovider text, collisdeterministic boolean, collencoding integer, collcollate text, collctype text,
    colliculocale text, collversion text);
CREATE TABLE pg_catalog.pg_constraint (oid bigint, conname text, connamespace bigint, contype text, condeferrable
    boolean, condeferred boolean, convalidated boolean, conrelid bigint, contypid bigint, conindid bigint, conparentid
    bigint, confrelid bigint, confupdtype text, confdeltype text, confmatchtype text, conislocal boolean, coninhcount
    integer, connoinherit boolean, conkey smallint[], confkey smallint[], conpfeqop bigint[], conppeqop bigint[],
    conffeqop bigint[], confdelsetcols smallint[], conexclop bigint[], conbin text);
CREATE TABLE pg_catalog.pg_cursors (name text, statement text, is_holdable boolean, is_binary boolean,
    is_scrollable boolean, creation_time timestamptz);
CREATE TABLE pg_catalog.pg_database (oid bigint, datname text, datdba bigint, encoding integer, datlocprovider
    text, datistemplate boolean, datallowconn boolean, datconnlimit integer, datfrozenxid bigint, datminmxid bigint,
    dattablespace bigint, datcollate text, datctype text, daticulocale text, datcollversion text, datacl text[]);
CREATE TABLE pg_catalog.pg_default_acl (oid bigint, defaclrole bigint, defaclnamespace bigint, defaclobjtype text,
    defaclacl text[]);
CREATE TABLE pg_catalog.pg_depend (classid bigint, objid bigint, objsubid integer, refclassid bigint, refobjid
    bigint, refobjsubid integer, deptype text);
CREATE TABLE pg_catalog.pg_description (objoid bigint, classoid bigint, objsubid integer, description text);
CREATE TABLE pg_catalog.pg_enum (oid bigint, enumtypid bigint, enumsortorder real, enumlabel text);
CREATE TABLE pg_catalog.pg_event_trigger (oid bigint, evtname text, evtevent text, evtowner bigint, evtfoid bigint,
    evtenabled text, evttags text[]);
CREATE TABLE pg_catalog.pg_extension (oid bigint, extname text, extowner bigint, extnamespace bigint,
    extrelocatable boolean, extversion text, extconfig bigint[], extcondition text[]);
CREATE TABLE pg_catalog.pg_foreign_data_wrapper (oid bigint, fdwname text, fdwowner bigint, fdwhandler bigint,
    fdwvalidator bigint, fdwacl text[], fdwoptions text[]);
CREATE TABLE pg_catalog.pg_foreign_server (oid bigint, srvname text, srvowner bigint, srvfdw bigint, srvtype text,
    srvversion text, srvacl text[], srvoptions text[]);
CREATE TABLE pg_catalog.pg_foreign_table (ftrelid bigint, ftserver bigint, ftoptions text[]);
CREATE TABLE pg_catalog.pg_index (indexrelid bigint, indrelid bigint, indnatts smallint, indnkeyatts smallint,
    indisunique boolean, indnullsnotdistinct boolean, indisprimary boolean, indisexclusion boolean, indimmediate
    boolean, indisclustered boolean, indisvalid boolean, indcheckxmin boolean, indisready boolean, indislive boolean,
    indisreplident boolean, indkey smallint[], indcollation bigint[], indclass bigint[], indoption smallint[], indexprs
    text, indpred text);
CREATE TABLE pg_catalog.pg_indexes (schemaname text, tablename text, indexname text, tablespace text, indexdef
    text);
CREATE TABLE pg_catalog.pg_inherits (inhrelid bigint, inhparent bigint, inhseqno integer, inhdetachpending boolean);
CREATE TABLE pg_catalog.pg_language (oid bigint, lanname text, lanowner bigint, lanispl boolean, lanpltrusted
    boolean, lanplcallfoid bigint, laninline bigint, lanvalidator bigint, lanacl text[]);
CREATE TABLE pg_catalog.pg_locks (locktype text, database bigint, relation bigint, page integer, tuple smallint,
    virtualxid text, transactionid bigint, classid bigint, objid bigint, objsubid smallint, virtualtransaction text,
    pid integer, mode text, granted boolean, fastpath boolean, waitstart timestamptz);
CREATE TABLE pg_catalog.pg_matviews (schemaname text, matviewname text, matviewowner text, tablespace text,
    hasindexes boolean, ispopulated boolean, definition text);
CREATE TABLE pg_catalog.pg_namespace (oid bigint, nspname text, nspowner bigint, nspacl text[]);
CREATE TABLE pg_catalog.pg_opclass (oid bigint, opcmethod bigint, opcname text, opcnamespace bigint, opcowner
    bigint, opcfamily bigint, opcintype bigint, opcdefault boolean, opckeytype bigint);
CREATE TABLE pg_catalog.pg_partitioned_table (partrelid bigint, partstrat text, partnatts smallint, partdefid
    bigint, partattrs smallint[], partclass bigint[], partcollation bigint[], partexprs text);
CREATE TABLE pg_catalog.pg_policy (oid bigint, polname text, polrelid bigint, polcmd text, polpermissive boolean,
    polroles bigint[], polqual text, polwithcheck text);
CREATE TABLE pg_catalog.pg_proc (oid bigint, proname text, pronamespace bigint, proowner bigint, prolang bigint,
    procost real, prorows real, provariadic bigint, prosupport text, prokind text, prosecdef boolean, proleakproof
    boolean, proisstrict boolean, proretset boolean, provolatile text, proparallel text, pronargs smallint,
    pronargdefaults smallint, prorettype bigint, proargtypes bigint[], proallargtypes bigint[], proargmodes text[],
    proargnames text[], proargdefaults text, protrftypes bigint[], prosrc text, probin text, prosqlbody text, proconfig
    text[], proacl text[]);
CREATE TABLE pg_catalog.pg_publication (oid bigint, pubname text, pubowner bigint, puballtables boolean, pubinsert
    boolean, pubupdate boolean, pubdelete boolean, pubtruncate boolean, pubviaroot boolean);
CREATE TABLE pg_catalog.pg_publication_namespace (oid bigint, pnpubid bigint, pnnspid bigint);
CREATE TABLE pg_catalog.pg_publication_rel (oid bigint, prpubid bigint, prrelid bigint, prqual text, prattrs
    smallint[]);
CREATE TABLE pg_catalog.pg_range (rngtypid bigint, rngsubtype bigint, rngmultitypid bigint, rngcollation bigint,
    rngsubopc bigint, rngcanonical text, rngsubdiff text);
CREATE TABLE pg_catalog.pg_rewrite (oid bigint, rulename text, ev_class bigint, ev_type text, ev_enabled text,
    is_instead boolean, ev_qual text, ev_action text);
CREATE TABLE pg_catalog.pg_roles (rolname text, rolsuper boolean, rolinherit boolean, rolcreaterole boolean,
    rolcreatedb boolean, rolcanlogin boolean, rolreplication boolean, rolconnlimit integer, rolpassword text,
    rolvaliduntil timestamptz, rolbypassrls boolean, rolconfig text[], oid bigint);
CREATE TABLE pg_catalog.pg_sequence (seqrelid bigint, seqtypid bigint, seqstart bigint, seqincrement bigint, seqmax
    bigint, seqmin bigint, seqcache bigint, seqcycle boolean);
CREATE TABLE pg_catalog.pg_sequences (schemaname text, sequencename text, sequenceowner text, data_type text,
    start_value bigint, min_value bigint, max_value bigint, increment_by bigint, cycle boolean, cache_size bigint,
    last_value bigint);
CREATE TABLE pg_catalog.pg_settings (name text, setting text, unit text, category text, short_desc text, extra_desc
    text, context text, vartype text, source text, min_val text, max_val text, enumvals text[], boot_val text,
    reset_val text, sourcefile text, sourceline integer, pending_restart boolean);
CREATE TABLE pg_catalog.pg_shdescription (objoid bigint, classoid bigint, description text);
CREATE TABLE pg_catalog.pg_stat_activity (datid bigint, datname text, pid integer, leader_pid integer, usesysid
    bigint, usename text, application_name text, client_addr text, client_hostname text, client_port integer,
    backend_start timestamptz, xact_start timestamptz, query_start timestamptz, state_change timestamptz,
    wait_event_type text, wait_event text, state text, backend_xid bigint, backend_xmin bigint, query_id bigint, query
    text, backend_type text);
CREATE TABLE pg_catalog.pg_stat_user_tables (relid bigint, schemaname text, relname text, seq_scan bigint,
    seq_tup_read bigint, idx_scan bigint, idx_tup_fetch bigint, n_tup_ins bigint, n_tup_upd bigint, n_tup_del bigint,
    n_tup_hot_upd bigint, n_live_tup bigint, n_dead_tup bigint, n_mod_since_analyze bigint, n_ins_since_vacuum bigint,
    last_vacuum timestamptz, last_autovacuum timestamptz, last_analyze timestamptz, last_autoanalyze timestamptz,
    vacuum_count bigint, autovacuum_count bigint, analyze_count bigint, autoanalyze_count bigint);
CREATE TABLE pg_catalog.pg_statistic_ext (oid bigint, stxrelid bigint, stxname text, stxnamespace bigint, stxowner
    bigint, stxstattarget integer, stxkeys smallint[], stxkind text[], stxexprs text);
CREATE TABLE pg_catalog.pg_tables (schemaname text, tablename text, tableowner text, tablespace text, hasindexes
    boolean, hasrules boolean, hastriggers boolean, rowsecurity boolean);
CREATE TABLE pg_catalog.pg_tablespace (oid bigint, spcname text, spcowner bigint, spcacl text[], spcoptions text[]);
CREATE TABLE pg_catalog.pg_timezone_names (name text, abbrev text, utc_offset text, is_dst boolean);
CREATE TABLE pg_catalog.pg_trigger (oid bigint, tgrelid bigint, tgparentid bigint, tgname text, tgfoid bigint,
    tgtype smallint, tgenabled text, tgisinternal boolean, tgconstrrelid bigint, tgconstrindid bigint, tgconstraint
    bigint, tgdeferrable boolean, tginitdeferred boolean, tgnargs smallint, tgattr smallint[], tgargs bytea, tgqual
    text, tgoldtable text, tgnewtable text);
CREATE TABLE pg_catalog.pg_type (oid bigint, typname text, typnamespace bigint, typowner bigint, typlen smallint,
    typbyval boolean, typtype text, typcategory text, typispreferred boolean, typisdefined boolean, typdelim text,
    typrelid bigint, typsubscript text, typelem bigint, typarray bigint, typinput text, typoutput text, typreceive
    text, typsend text, typmodin text, typmodout text, typanalyze text, typalign text, typstorage text, typnotnull
    boolean, typbasetype bigint, typtypmod integer, typndims integer, typcollation bigint, typdefaultbin text,
    typdefault text, typacl text[]);
CREATE TABLE pg_catalog.pg_user (usename text, usesysid bigint, usecreatedb boolean, usesuper boolean, userepl
    boolean, usebypassrls boolean, passwd text, valuntil timestamptz, useconfig text[]);
CREATE TABLE pg_catalog.pg_views (schemaname text, viewname text, viewowner text, definition text);
CREATE TABLE information_schema.check_constraints (constraint_catalog text, constraint_schema text, constraint_name
    text, check_clause text);
CREATE TABLE information_schema.columns (table_catalog text, table_schema text, table_name text, column_name text,
    ordinal_position integer, column_default text, is_nullable text, data_type text, character_maximum_length integer,
    character_octet_length integer, numeric_precision integer, numeric_precision_radix integer, numeric_scale integer,
    datetime_precision integer, interval_type text, interval_precision integer, character_set_catalog text,
    character_set_schema text, character_set_name text, collation_catalog text, collation_schema text, collation_name
    text, domain_catalog text, domain_schema text, domain_name text, udt_catalog text, udt_schema text, udt_name text,
    scope_catalog text, scope_schema text, scope_name text, maximum_cardinality integer, dtd_identifier text,
    is_self_referencing text, is_identity text, identity_generation text, identity_start text, identity_increment text,
    identity_maximum text, identity_minimum text, identity_cycle text, is_generated text, generation_expression text,
    is_updatable text);
CREATE TABLE information_schema.constraint_column_usage (table_catalog text, table_schema text, table_name text,
    column_name text, constraint_catalog text, constraint_schema text, constraint_name text);
CREATE TABLE information_schema.key_column_usage (constraint_catalog text, constraint_schema text, constraint_name
    text, table_catalog text, table_schema text, table_name text, column_name text, ordinal_position integer,
    position_in_unique_constraint integer);
CREATE TABLE information_schema.referential_constraints (constraint_catalog text, constraint_schema text,
    constraint_name text, unique_constraint_catalog text, unique_constraint_schema text, unique_constraint_name text,
    match_option text, update_rule text, delete_rule text);
CREATE TABLE information_schema.schemata (catalog_name text, schema_name text, schema_owner text,
    default_character_set_catalog text, default_character_set_schema text, default_character_set_name text, sql_path
    text);
CREATE TABLE information_schema.sequences (sequence_catalog text, sequence_schema text, sequence_name text,
    data_type text, numeric_precision integer, numeric_precision_radix integer, numeric_scale integer, start_value
    text, minimum_value text, maximum_value text, increment text, cycle_option text);
CREATE TABLE information_schema.table_constraints (constraint_catalog text, constraint_schema text, constraint_name
    text, table_catalog text, table_schema text, table_name text, constraint_type text, is_deferrable text,
    initially_deferred text, enforced text, nulls_distinct text);
CREATE TABLE information_schema.tables (table_catalog text, table_schema text, table_name text, table_type text,
    self_referencing_column_name text, reference_generation text, user_defined_type_catalog text,
    user_defined_type_schema text, user_defined_type_name text, is_insertable_into text, is_typed text, commit_action
    text);
CREATE TABLE information_schema.triggers (trigger_catalog text, trigger_schema text, trigger_name text,
    event_manipulation text, event_object_catalog text, event_object_schema text, event_object_table text, action_order
    integer, action_condition text, action_statement text, action_orientation text, action_timing text,
    action_reference_old_table text, action_reference_new_table text, action_reference_old_row text,
    action_reference_new_row text, created timestamptz);
CREATE TABLE information_schema.views (table_catalog text, table_schema text, table_name text, view_definition
    text, check_option text, is_updatable text, is_insertable_into text, is_trigger_updatable text,
    is_trigger_deletable text, is_trigger_insertable_into text);
