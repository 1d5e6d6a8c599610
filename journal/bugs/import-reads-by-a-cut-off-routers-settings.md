# `import` and `write` read a file by a cut-off router's former settings

**Found by** the tester of the core, a model.

## How it showed

One router of `--url` was cut off, and had missed a change of `--field-tags` or `--add-fields`. If the command asked that one first, the whole file landed in the wrong field, or lost the new field's column, with exit status 0.

## Cause

`GET /v1/settings` and `GET /v1/fields` answered from the node's own view. The points then went through a sound router.

## Fix

`GET /v1/fields`, and `GET /v1/settings?confirmed=true`, which `import` asks, first confirm the view as an import of lines does: with control, or else with most stores of one group. A node that can do neither answers 503, and the command turns to the next.
Plain `GET /v1/settings` still shows the node's own copy, since an operator needs that in an outage.

## Tried first

- The parameter, with no entry in the table of parameters. Every import then got a 400, and the scripts said that the bug was gone, since an import that fails stores nothing wrong. Routers of the release before refuse it too, so `import` asks those without it.
- The rules in the answer of `/v1/fields`. A token of the scope `edit` may not call that.

## Test

`TestSettingsForReadingAFileAreCurrent` in `internal/server/api`.

## Cost

One call to control for each command, and for each of `consume`'s looks at the fields. A router that reaches stores only by a detour can no longer start a `write` of CSV, JSON or Parquet without `--fields`. A router of the release before still answers unconfirmed.
