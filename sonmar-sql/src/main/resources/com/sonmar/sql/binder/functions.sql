-- Functions that the binder inlines. Of several overloads, the first that accepts the arguments is called.
-- lookup(key, 'MAP') reads a CatalogMap.

jsonb_extract_path($1::jsonb, $2::text[]) RETURN $1 #> $2;
jsonb_extract_path_text($1::jsonb, $2::text[]) RETURN $1 #>> $2;
json_extract_path($1::json, $2::text[]) RETURN $1 #> $2;
json_extract_path_text($1::json, $2::text[]) RETURN $1 #>> $2;
row_to_json($1::json) RETURN $1;
min_scale($1::numeric) RETURN scale(trim_scale($1));

-- A period includes its start. Its ends may come in either order, and a NULL one is the later.
overlaps($1::timestamp, $2::timestamp, $3::timestamp, $4::timestamp) RETURN
    overlaps(timezone('UTC', $1), timezone('UTC', $2), timezone('UTC', $3), timezone('UTC', $4));
overlaps($1::timestamptz, $2::timestamptz, $3::timestamptz, $4::timestamptz) RETURN CASE
    WHEN least($1, $2) > least($3, $4) THEN least($1, $2) < $3 OR least($1, $2) < $4 OR $1 <> $1 OR $2 <> $2
    WHEN least($1, $2) < least($3, $4) THEN least($3, $4) < $1 OR least($3, $4) < $2 OR $3 <> $3 OR $4 <> $4
    ELSE $1 = $1 AND $2 = $2 AND $3 = $3 AND $4 = $4 END;
overlaps($1::timestamp, $2::interval, $3::timestamp, $4::timestamp) RETURN overlaps($1, $1 + $2, $3, $4);
overlaps($1::timestamp, $2::timestamp, $3::timestamp, $4::interval) RETURN overlaps($1, $2, $3, $3 + $4);
overlaps($1::timestamp, $2::interval, $3::timestamp, $4::interval) RETURN overlaps($1, $1 + $2, $3, $3 + $4);
overlaps($1::timestamptz, $2::interval, $3::timestamptz, $4::timestamptz) RETURN overlaps($1, $1 + $2, $3, $4);
overlaps($1::timestamptz, $2::timestamptz, $3::timestamptz, $4::interval) RETURN overlaps($1, $2, $3, $3 + $4);
overlaps($1::timestamptz, $2::interval, $3::timestamptz, $4::interval) RETURN overlaps($1, $1 + $2, $3, $3 + $4);

-- The nonce keeps apart the statements that share a cut. The overlays set the version and the variant.
gen_random_uuid() RETURN overlay(overlay(md5(concat_ws(' ', internal.write_nonce(), random(), random(), random()))
    PLACING '4' FROM 13) PLACING 'a' FROM 17)::uuid;

-- The fields of a row of information_schema._pg_expandarray.
expanded_element.x($1::integer[]) RETURN $1[1];
expanded_element.n($1::integer[]) RETURN $1[2];

-- The columns of jsonb_to_record and its relatives.
json_record.text($1::json, $2::text) RETURN CASE WHEN json_typeof($1) = 'object' THEN $1 ->> $2
    ELSE internal.deferred_error('INVALID_PARAMETER_VALUE', 'cannot convert a JSON ' || json_typeof($1) || ' to a record') END;
json_record.member($1::json, $2::text) RETURN CASE WHEN json_record.text($1, $2) IS NOT NULL THEN $1 -> $2 END;
json_record.text($1::jsonb, $2::text) RETURN CASE WHEN jsonb_typeof($1) = 'object' THEN $1 ->> $2
    ELSE internal.deferred_error('INVALID_PARAMETER_VALUE', 'cannot convert a JSON ' || jsonb_typeof($1) || ' to a record') END;
json_record.member($1::jsonb, $2::text) RETURN CASE WHEN json_record.text($1, $2) IS NOT NULL THEN $1 -> $2 END;

-- Object names
to_regclass($1::text) RETURN lookup(array_to_string(parse_ident($1), E'\n'), 'RELATION_OIDS')::oid::regclass;
to_regnamespace($1::text) RETURN lookup(array_to_string(parse_ident($1), E'\n'), 'SCHEMA_OIDS')::oid::regnamespace;
to_regrole($1::text) RETURN lookup(array_to_string(parse_ident($1), E'\n'), 'ROLE_OIDS')::oid::regrole;
to_regtype($1::text) RETURN
    lookup(regexp_replace(lower(btrim($1)), '^pg_catalog\.|"| *\([0-9, ]+\)', '', 'g'), 'TYPE_OIDS')::oid::regtype;
regclassin($1::text) RETURN coalesce(substring($1, '^\d+$'), to_regclass($1)::oid::text,
    internal.raise_error('UNDEFINED_TABLE', 'relation "' || $1 || '" does not exist'))::oid::regclass;
regnamespacein($1::text) RETURN coalesce(substring($1, '^\d+$'), to_regnamespace($1)::oid::text,
    internal.raise_error('INVALID_SCHEMA_NAME', 'schema "' || $1 || '" does not exist'))::oid::regnamespace;
regrolein($1::text) RETURN coalesce(substring($1, '^\d+$'), to_regrole($1)::oid::text,
    internal.raise_error('UNDEFINED_OBJECT', 'role "' || $1 || '" does not exist'))::oid::regrole;
regtypein($1::text) RETURN coalesce(substring($1, '^\d+$'), to_regtype($1)::oid::text,
    internal.raise_error('UNDEFINED_OBJECT', 'type "' || $1 || '" does not exist'))::oid::regtype;
regproc($1::text) RETURN replace($1, 'pg_catalog.', '');
regproc($1::oid) RETURN regexp_replace($1::text, '^0$', '-');
regclassout($1::oid) RETURN coalesce(lookup($1::text, 'RELATION_NAMES'), regexp_replace($1::text, '^0$', '-'));
regnamespaceout($1::oid) RETURN coalesce(lookup($1::text, 'SCHEMA_NAMES'), regexp_replace($1::text, '^0$', '-'));
regroleout($1::oid) RETURN coalesce(quote_ident(lookup($1::text, 'ROLE_NAMES')), regexp_replace($1::text, '^0$', '-'));
regtypeout($1::oid) RETURN replace(format_type($1, NULL), '???', $1::text);
pg_get_userbyid($1::oid) RETURN coalesce(lookup($1::text, 'ROLE_NAMES'), 'unknown (OID=' || $1 || ')');
pg_table_is_visible($1::oid) RETURN cardinality(parse_ident(lookup($1::text, 'RELATION_NAMES'))) = 1;
pg_type_is_visible($1::oid) RETURN nullif(format_type($1, NULL) <> '???', false);
-- Every function and collation is in pg_catalog.
pg_function_is_visible($1::oid) RETURN $1 = $1;
pg_collation_is_visible($1::oid) RETURN $1 = $1;
-- The second argument is true for the NULL row of an outer join.
catalog.tableoid($1::text, $2::boolean) RETURN CASE WHEN NOT $2 THEN lookup(E'pg_catalog\n' || $1, 'RELATION_OIDS')::oid END;
catalog.name_character($1::text, $2::integer) RETURN CASE WHEN $2 BETWEEN 0 AND 63 THEN substr($1, $2 + 1, 1) END;
-- The columns of pg_options_to_table, for an array of name=value.
catalog.option_names($1::text[]) RETURN
    string_to_array(regexp_replace(array_to_string($1, E'\x01'), E'=[^\x01]*', '', 'g'), E'\x01');
catalog.option_values($1::text[]) RETURN
    string_to_array(regexp_replace(array_to_string($1, E'\x01'), E'(^|\x01)[^=\x01]*=', '\1', 'g'), E'\x01');

-- Comments and definitions
obj_description($1::oid) RETURN lookup($1 || '/0', 'COMMENTS');
obj_description($1::oid, $2::text) RETURN CASE WHEN $2 = 'pg_class' THEN obj_description($1) END;
col_description($1::oid, $2::integer) RETURN lookup($1 || '/' || $2, 'COMMENTS');
pg_get_viewdef($1::regclass) RETURN lookup($1::oid || '/view', 'DEFINITIONS');
pg_get_viewdef($1::regclass, $2::boolean) RETURN pg_get_viewdef($1);
pg_get_constraintdef($1::oid) RETURN lookup($1 || '/constraint', 'DEFINITIONS');
pg_get_constraintdef($1::oid, $2::boolean) RETURN pg_get_constraintdef($1);
pg_get_indexdef($1::oid) RETURN pg_get_indexdef($1, 0, false);
pg_get_indexdef($1::oid, $2::integer, $3::boolean) RETURN lookup($1 || '/' || $2 || '/' || ($3 OR $2 > 0), 'DEFINITIONS');
pg_get_expr($1::text, $2::oid) RETURN $1;
pg_get_expr($1::text, $2::oid, $3::boolean) RETURN $1;

-- These describe objects of which there are none, and PostgreSQL returns NULL for an unknown OID.
shobj_description($1::oid, $2::text) RETURN NULL::text;
pg_get_serial_sequence($1::text, $2::text) RETURN NULL::text;
pg_get_partkeydef($1::oid) RETURN NULL::text;
pg_get_ruledef($1::oid, $2::boolean) RETURN NULL::text;
pg_get_triggerdef($1::oid, $2::boolean) RETURN NULL::text;
pg_get_statisticsobjdef_columns($1::oid) RETURN NULL::text;
pg_get_functiondef($1::oid) RETURN NULL::text;
pg_get_function_arguments($1::oid) RETURN NULL::text;
pg_get_function_identity_arguments($1::oid) RETURN NULL::text;
pg_get_function_result($1::oid) RETURN NULL::text;
pg_relation_is_publishable($1::regclass) RETURN false;

-- Sizes are those of the archive's data files. A primary key takes no storage.
pg_relation_size($1::regclass) RETURN lookup($1::oid::text, 'RELATION_SIZES')::bigint;
pg_table_size($1::regclass) RETURN pg_relation_size($1);
pg_total_relation_size($1::regclass) RETURN pg_relation_size($1);
pg_indexes_size($1::regclass) RETURN 0::bigint;
pg_database_size($1::text) RETURN lookup($1, 'RELATION_SIZES')::bigint;
pg_database_size($1::oid) RETURN pg_relation_size($1);

-- Privileges
acldefault($1::text, $2::oid) RETURN array_remove(ARRAY[
    CASE $1 WHEN 'f' THEN '=X/' WHEN 'l' THEN '=U/' WHEN 'T' THEN '=U/' WHEN 'd' THEN '=Tc/' END || regroleout($2),
    regroleout($2) || '=' || CASE $1 WHEN 'r' THEN 'arwdDxt' WHEN 'n' THEN 'UC' WHEN 'f' THEN 'X' WHEN 's' THEN 'rwU'
        WHEN 'd' THEN 'CTc' WHEN 'L' THEN 'rw' WHEN 't' THEN 'C' WHEN 'c' THEN NULL ELSE 'U' END || '/' || regroleout($2)], NULL);
has_table_privilege($1::text, $2::regclass, $3::text) RETURN
    regexp_split_to_array(upper(btrim($3)), '\s*,\s*') && string_to_array(coalesce(
        lookup(quote_ident($1)::regrole::oid || '/' || $2::oid, 'PRIVILEGES'), left($1 || $2::oid, 0)), ',');
has_table_privilege($1::oid, $2::regclass, $3::text) RETURN has_table_privilege(pg_get_userbyid($1), $2, $3);
has_table_privilege($1::regclass, $2::text) RETURN has_table_privilege(current_user, $1, $2);
has_any_column_privilege($1::text, $2::regclass, $3::text) RETURN
    has_table_privilege($1, $2, $3) OR ($3 ~* 'select' AND lookup($1 || '/' || $2::oid, 'COLUMN_PRIVILEGES') IS NOT NULL);
has_any_column_privilege($1::regclass, $2::text) RETURN has_any_column_privilege(current_user, $1, $2);
has_column_privilege($1::text, $2::regclass, $3::text, $4::text) RETURN has_table_privilege($1, $2, $4)
    OR ($4 ~* 'select' AND lookup($1 || '/' || $2::oid || '/' || $3, 'COLUMN_PRIVILEGES') IS NOT NULL);
has_column_privilege($1::regclass, $2::text, $3::text) RETURN has_column_privilege(current_user, $1, $2, $3);
has_column_privilege($1::regclass, $2::integer, $3::text) RETURN has_column_privilege($1, $2::text, $3);
has_schema_privilege($1::text, $2::regnamespace, $3::text) RETURN
    regexp_split_to_array(upper(btrim($3)), '\s*,\s*') && string_to_array(coalesce(
        lookup($1 || '/' || $2::oid, 'SCHEMA_PRIVILEGES'), left($1 || $2::oid, 0)), ',');
has_schema_privilege($1::regnamespace, $2::text) RETURN has_schema_privilege(current_user, $1, $2);
has_database_privilege($1::text, $2::text, $3::text) RETURN
    $2 = current_database() AND $3 ~* lookup($1 || '/database', 'SCHEMA_PRIVILEGES');
pg_has_role($1::text, $2::text, $3::text) RETURN
    regexp_split_to_array(upper(btrim($3)), '\s*,\s*') && string_to_array(coalesce(
        lookup($1 || '/' || quote_ident($2)::regrole::oid, 'MEMBERSHIPS'), left($1 || $2, 0)), ',');
pg_has_role($1::text, $2::oid, $3::text) RETURN pg_has_role($1, pg_get_userbyid($2), $3);
pg_has_role($1::text, $2::text) RETURN pg_has_role(current_user, $1, $2);
pg_has_role($1::oid, $2::text) RETURN pg_has_role(pg_get_userbyid($1), $2);
has_database_privilege($1::text, $2::text) RETURN has_database_privilege(current_user, $1, $2);

-- The server
current_schema() RETURN (current_schemas(false))[1];
current_schemas($1::boolean) RETURN CASE WHEN $1 AND NOT 'pg_catalog' = ANY (string_to_array(lookup('names', 'SEARCH_PATH'), E'\n'))
    THEN array_prepend('pg_catalog', string_to_array(lookup('names', 'SEARCH_PATH'), E'\n'))
    WHEN $1 IS NOT NULL THEN string_to_array(lookup('names', 'SEARCH_PATH'), E'\n') END;
current_setting($1::text) RETURN current_setting($1, false);
current_setting($1::text, $2::boolean) RETURN coalesce(lookup(lower($1), 'SETTINGS'),
    CASE WHEN NOT $2 THEN internal.raise_error('UNDEFINED_OBJECT', 'unrecognized configuration parameter "' || $1 || '"') END);
pg_client_encoding() RETURN current_setting('client_encoding');
getdatabaseencoding() RETURN 'UTF8'::text;
pg_encoding_to_char($1::integer) RETURN CASE $1 WHEN 0 THEN 'SQL_ASCII' WHEN 6 THEN 'UTF8'
    ELSE internal.raise_error('FEATURE_NOT_SUPPORTED', 'encoding ' || $1 || ' is not supported') END;
-- A session holds no advisory locks.
pg_advisory_unlock_all() RETURN ''::text;
pg_is_in_recovery() RETURN false;
pg_my_temp_schema() RETURN coalesce(lookup(lookup('temporary', 'SEARCH_PATH'), 'SCHEMA_OIDS'), '0')::oid;
pg_is_other_temp_schema($1::oid) RETURN $1 <> pg_my_temp_schema() AND coalesce(starts_with(lookup($1::text, 'SCHEMA_NAMES'), 'pg_temp_'), false);
pg_tablespace_location($1::oid) RETURN ''::text;
