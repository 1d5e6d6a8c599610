# A join with an alias overflowed the stack

**Found by** the tester of clients, a model.

**How it showed.** `FROM (readings JOIN labels USING (meter)) AS j WHERE time >= …` failed with "stack depth limit exceeded".

**Cause.** The wrapper spells a scan's clauses for `EXPLAIN` and errors, as if its table were the only one. A column also remembers the join through which the query named it, and PostgreSQL recursed without end in search of that join.

**Fix.** The copy that is spelled forgets the join.

**Test.** `TestExplainShowsWhatIsPushed`.
