# A prepared query of cold time failed from its sixth run

**Found by** the tester of the clients, a model.

## How it showed

A prepared `GROUP BY date_trunc($1, time)` over cold time was answered five times, and then failed with "the query needs single points". Several drivers prepare by themselves.

## Cause

After five runs PostgreSQL makes a generic plan, in which the unit is no constant, so the stores could merge nothing. Its bounds were unknown too, so it seemed cheaper than the others, and was kept.

## Fix

The extension gives a finished generic plan that reads the cluster a price that no other reaches. So each run is planned with its values, whichever of them matter: a unit, a zone, a width or a label's value.

Setting `plan_cache_mode` would have helped only `wattshed sql`. A price on the scan itself would have spoiled the joins of statements that have no other plan, such as those of SQL functions.

## Test

`TestAPreparedQueryIsAlwaysPlannedWithItsValues` in `postgres/test`.

## Cost

Each run of a prepared statement with parameters is planned. `plan_cache_mode=force_generic_plan` still gets the generic plan.
