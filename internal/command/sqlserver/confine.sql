-- This leaves the role of readers nothing but to read the tables. The extension refuses the statements that would change anything.

REVOKE ALL ON DATABASE postgres, template1, wattshed FROM PUBLIC;
REVOKE ALL ON SCHEMA public FROM PUBLIC;
CREATE ROLE reader LOGIN;
GRANT CONNECT ON DATABASE wattshed TO reader;

CREATE SCHEMA wattshed;
CREATE EXTENSION wattshed SCHEMA wattshed;
GRANT USAGE ON SCHEMA wattshed TO reader;
ALTER DATABASE wattshed SET search_path = public, wattshed;

-- A function that changes anything is volatile. Among those are large objects, locks that outlast a statement, notifications and
-- signals to other sessions. So readers lose them all, but for those that are listed, and those that only PostgreSQL itself can call.
DO $$
DECLARE
  routine regprocedure;
BEGIN
  FOR routine IN
    SELECT oid FROM pg_proc
    WHERE provolatile = 'v' AND pronamespace = 'pg_catalog'::regnamespace AND NOT 'internal'::regtype = ANY (proargtypes)
      AND proname NOT IN (
        'clock_timestamp', 'timeofday', 'random', 'setseed', 'gen_random_uuid', 'set_config', 'current_query', 'pg_advisory_unlock_all',
        'pg_sleep', 'pg_sleep_for', 'pg_sleep_until', 'pg_is_in_recovery', 'pg_jit_available', 'pg_partition_tree', 'pg_partition_ancestors',
        'pg_database_size', 'pg_relation_size', 'pg_table_size', 'pg_indexes_size', 'pg_total_relation_size', 'pg_sequence_last_value')
  LOOP
    EXECUTE format('REVOKE EXECUTE ON FUNCTION %s FROM PUBLIC', routine);
  END LOOP;
END
$$;
