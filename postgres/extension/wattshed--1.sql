\echo Use "CREATE EXTENSION wattshed" to load this file. \quit

CREATE FUNCTION wattshed_handler() RETURNS fdw_handler AS 'MODULE_PATHNAME' LANGUAGE C STRICT;
CREATE FUNCTION wattshed_validator(text[], oid) RETURNS void AS 'MODULE_PATHNAME' LANGUAGE C STRICT;
CREATE FOREIGN DATA WRAPPER wattshed HANDLER wattshed_handler VALIDATOR wattshed_validator;

-- The planner puts these in a query whose rows the stores merge. See merge.c.
CREATE FUNCTION wattshed_stored(text) RETURNS float8 AS 'MODULE_PATHNAME' LANGUAGE C STABLE STRICT;
CREATE FUNCTION wattshed_finite(float8) RETURNS float8 AS 'MODULE_PATHNAME' LANGUAGE C IMMUTABLE STRICT;
CREATE AGGREGATE wattshed_count(int8) (SFUNC = int8pl, STYPE = int8, INITCOND = '0');
CREATE AGGREGATE wattshed_avg(float8[]) (SFUNC = float8_combine, STYPE = float8[], FINALFUNC = float8_avg, INITCOND = '{0,0,0}');

CREATE FUNCTION wattshed_columns(server name, OUT table_name text, OUT column_name text, OUT options text[], OUT definition text)
RETURNS SETOF record AS 'MODULE_PATHNAME' LANGUAGE C STRICT;
COMMENT ON FUNCTION wattshed_columns IS 'The columns that IMPORT FOREIGN SCHEMA would now make';

CREATE FUNCTION wattshed_refresh(server name) RETURNS integer LANGUAGE plpgsql STRICT SET search_path = pg_catalog, pg_temp AS $$
DECLARE
    change record;
    changes integer := 0;
BEGIN
    FOR change IN
        WITH tables AS (
            SELECT ftrelid, ftoptions FROM pg_foreign_table JOIN pg_foreign_server s ON s.oid = ftserver WHERE srvname = server
        ), wanted AS MATERIALIZED (
            SELECT ftrelid, c.* FROM @extschema@.wattshed_columns(server) WITH ORDINALITY c
            JOIN tables ON 'rows=' || table_name = ANY (ftoptions)
        ), present AS (
            SELECT ftrelid, attname, attfdwoptions AS options FROM tables JOIN pg_attribute ON attrelid = ftrelid
            WHERE attnum > 0 AND NOT attisdropped
        )
        SELECT ftrelid::regclass AS relation,
            CASE WHEN attname IS NULL THEN 'ADD COLUMN ' || definition ELSE format('DROP COLUMN %I', attname) END AS action
        FROM wanted FULL JOIN present USING (ftrelid, options)
        WHERE attname IS NULL OR definition IS NULL AND 'holds=label' = ANY (options)
        ORDER BY ftrelid, ordinality NULLS FIRST
    LOOP
        BEGIN
            EXECUTE format('ALTER FOREIGN TABLE %s %s', change.relation, change.action);
            changes := changes + 1;
        EXCEPTION WHEN dependent_objects_still_exist OR duplicate_column THEN
            RAISE WARNING '% was left as it is: %', change.relation, SQLERRM;
        END;
    END LOOP;
    RETURN changes;
END $$;
COMMENT ON FUNCTION wattshed_refresh IS 'Gives the server''s tables the cluster''s present fields and labels, and counts the changes';
REVOKE EXECUTE ON FUNCTION wattshed_columns, wattshed_refresh FROM PUBLIC;
