# A front for a private PostgreSQL

PostgreSQL knows roles, and the cluster knows tokens. Each connection must read with its own token, and must not be able to harm the server or see another's work.

## Whose token

| Option | Why, or why not |
|---|---|
| A role and a user mapping for each token | Tokens would lie in the catalog and in its log on disk. A login would write, and a revocation would have to drop a role that has sessions |
| **One role, and the token as a setting of the session** | The front puts it in the startup packet. Its context is `backend`, so no `SET` changes it, and it is stored nowhere |

One role has a price. PostgreSQL lets a role cancel its other sessions and read their statements, so the signalling functions are revoked and `track_activities` is off.

## What a reader may do

Privileges are not enough: any role may `ALTER ROLE` itself, and any session may turn `default_transaction_read_only` off. Event triggers do not fire for roles. A hot standby refuses every change, but could then get no new column without a primary beside it.
So the extension has a list of the statements that are allowed, and the setup revokes every volatile function but for a list. Both are lists of what is allowed, so that nothing is open because no one thought of it, as `lo_create` was in the prototype.

The library is in `shared_preload_libraries`. If it were loaded for each session, a client's `-c wattshed.max_rows=0` would be taken as a placeholder before the setting's context is known.

`statement_timeout` is any user's to change, so the front has its own clock. It reads only the kind and the length of each message. A statement with no `Sync` after it gets no `ReadyForQuery`, so the clock runs for those too.

Memory is `RLIMIT_DATA`. That is safe only because the extension's Go code is a process of its own. Go's runtime exits when it cannot map memory, and PostgreSQL takes such an exit for a crash and ends every session.

## Following the schema

`ALTER FOREIGN TABLE` needs a lock that waits for every reader, and makes new readers wait behind it. With one cursor left open, a new label would never show. The front imports into a new schema and renames that to `public`, which locks no table.
`TestTheTablesFollowTheClusterWhileTheyAreRead` holds such a cursor.

## Root

PostgreSQL refuses to run as root, and another account cannot pass through `/root` or a folder from `mktemp`. A socket's name also has only 107 bytes. PostgreSQL therefore inherits its folder as an open file, and knows it as `/proc/self/fd/3`.
It keeps no state, so each start runs `initdb`, which takes about a second. There is then no upgrade of its files, and nothing to repair after a crash.
