openapi: 3.0.3
info:
  title: Wattshed
  version: "1"
  description: >
    The HTTP interface of a Wattshed node. Operations tagged `router` or `store` need that role, and
    every node serves the others. On a cluster with credentials, `x-scope` is the scope that an
    operation's token must have. A token with a prefix or labels is refused with a 403 wherever that limit cannot be kept. Every range is half-open. A GET of a read also takes its parameters
    as a POST form. An operation under /v1 answers 400 to a parameter or JSON key that it does not take, and
    to two values where it uses one. Each accepts `precision`, which affects only those that list it, and the
    credentials `u` and `p`.
security: [{token: []}, {basic: []}]

paths:
  /api/v2/write: &write
    post:
      tags: [router]
      summary: Write points in InfluxDB line protocol, plain, gzip or zstd
      x-scope: write
      parameters:
        - {name: precision, in: query, description: Unit of the timestamps, schema: {type: string, default: ns, enum: [ns, us, ms, s, "n", u, m, h]}}
      requestBody: &lines
        content:
          text/plain:
            schema: {type: string}
            example: reading,meter=north/f12/m00345 voltage=230.1,load=1.25 1798761600000000000
      responses: &written
        "204": {description: Every point is durable on a majority of its replicas}
        "422": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Refused"}
        default: &error {$ref: "#/components/responses/Error"}
  /write: *write
  /api/v3/write_lp:
    post:
      tags: [router]
      summary: The same write, as InfluxDB 3's clients make it
      x-scope: write
      parameters:
        - {name: precision, in: query, description: Unit of the timestamps. With auto each line's is judged by its size, schema: {type: string, default: auto, enum: [auto, second, millisecond, microsecond, nanosecond]}}
      requestBody: *lines
      responses: *written
  /v1/write/json:
    post:
      tags: [router]
      summary: Write readings in JSON, singly, in arrays or one after another. An answer's lines count the readings
      description: 'A reading is such as {"meter":"north/f12/m00345","time":1798761600000,"voltage":230.1,"load":1.25}'
      x-scope: write
      parameters:
        - {name: precision, in: query, description: Unit of a time that is a number, schema: {type: string, default: ms, enum: [ns, us, ms, s]}}
      requestBody:
        content:
          application/json:
            schema: {oneOf: [{type: object}, {type: array, items: {type: object}}]}
            example: []
      responses: *written
  /v1/admit:
    post:
      tags: [router]
      summary: Ask whether a large write is worth sending now
      x-scope: write
      parameters:
        - {name: bytes, in: query, required: true, description: Size of the body, schema: {type: integer}, example: 500000}
        - {name: waited_ms, in: query, description: Time since the batch was first tried. Under overload the oldest goes first, schema: {type: integer}, example: 0}
      responses:
        "204": {description: The router expects the body. It may still refuse it}
        "503": {$ref: "#/components/responses/Refused"}
        default: *error
  /ping:
    get: {tags: [router], summary: InfluxDB's liveness check, x-scope: public, security: [], parameters: [{name: verbose, in: query, schema: {type: boolean}}], responses: {"204": {description: The router runs}, "200": {$ref: "#/components/responses/Object"}, default: *error}}
  /health:
    get: {tags: [router], summary: InfluxDB's health check, x-scope: public, security: [], responses: &object {"200": {$ref: "#/components/responses/Object"}, default: *error}}
  /query:
    get: &influxQuery
      tags: [router]
      summary: Accept the CREATE DATABASE that InfluxDB's collectors send, and do nothing. SHOW DATABASES lists none. Any other statement, or an option such as a retention, is a 400
      x-scope: write
      parameters: [{name: q, in: query, schema: {type: string}, example: CREATE DATABASE telegraf}]
      responses: *object
    post: *influxQuery

  /v1/readings:
    parameters:
      - &meter {$ref: "#/components/parameters/meter"}
      - &prefix {$ref: "#/components/parameters/prefix"}
      - &label {name: label, in: query, description: "NAME:VALUE. Values of one label are alternatives, and different labels must all match", explode: true, schema: {type: array, items: {type: string}}}
      - &from {$ref: "#/components/parameters/from"}
      - &to {$ref: "#/components/parameters/to"}
      - &precision {$ref: "#/components/parameters/precision"}
      - &format {$ref: "#/components/parameters/format"}
      - &ids {$ref: "#/components/parameters/ids"}
      - &end_mark {$ref: "#/components/parameters/end_mark"}
      - &timeout {$ref: "#/components/parameters/timeout"}
      - &explain {$ref: "#/components/parameters/explain"}
      - &start {name: start_meter, in: query, description: Leaves out the meters before this id, schema: {type: string}}
      - &end {name: end_meter, in: query, description: Leaves out the meters from this id on, schema: {type: string}}
      - &fields {name: field, in: query, description: Gives only these fields, explode: true, schema: {type: array, items: {type: string}}}
      - &with_label {name: with_label, in: query, description: Gives each row the values of these labels, explode: true, schema: {type: array, items: {type: string}}}
    get: &readings
      tags: [router]
      summary: Every point of the chosen meters, raw where it is hot and summarised where it is cold
      x-scope: read
      responses: &rows {"200": {$ref: "#/components/responses/Rows"}, default: *error}
    post: *readings
  /v1/aggregate:
    parameters: [*meter, *prefix, *start, *end, *label, *from, *to, *precision, *format, *ids, *end_mark, *timeout, *explain,
      &step {name: step, in: query, description: "A duration, counted from the Unix epoch, or the local day, week (from Monday), month or year", schema: {type: string}, example: 5m},
      &tz {name: tz, in: query, description: "IANA zone of days, weeks, months and years", schema: {type: string, default: UTC}},
      {name: field, in: query, description: Compute only these fields, explode: true, schema: {type: array, items: {type: string}}},
      &by {name: by, in: query, description: "What is kept apart: `meter`, the values of labels, or both", explode: true, schema: {type: array, items: {type: string}}, example: meter}]
    get: &aggregate {tags: [router], summary: "Count, minimum, maximum and sum for each step", x-scope: read, responses: *rows}
    post: *aggregate
  /v1/energy:
    parameters: &energy [*meter, *prefix, *start, *end, *label, *from, *to, *precision, *format, *ids, *end_mark, *timeout, *explain, *step, *tz, *by,
      {name: field, in: query, required: true, description: A field that has a kind, schema: {type: string}, example: load},
      {name: hold, in: query, description: "The longest time for which one reading counts. By default 15m, or one and a half times a meter's `_interval` if that is longer", schema: {type: string}}]
    get: &getEnergy
      tags: [router]
      summary: The energy of each step
      x-scope: read
      description: Rows have `meters`, `value`, `import` and `export`, and for a total `breaks`. One that is `estimated` says how much in `estimated_part`
      responses: *rows
    post: *getEnergy
  /v1/total:
    parameters: *energy
    get: &total {tags: [router], summary: "The energy of each step divided by its hours, which is the mean load", x-scope: read, responses: *rows}
    post: *total
  /v1/breaks:
    parameters: [*meter, *prefix, *start, *end, *label, *from, *to, *precision, *format, *ids, *end_mark, *timeout, *explain,
      {name: field, in: query, required: true, description: "A field of the kind register, net or counter", schema: {type: string}, example: temperature}]
    get: &breaks
      tags: [router]
      summary: The steps of a total that its kind does not allow, and that nothing has settled
      x-scope: read
      description: Each row has the reading `before`, which is that at `time`, and the reading `after`, which is that at `end`
      responses: *rows
    post: *breaks
  /v1/voltage:
    parameters: [*meter, *prefix, *start, *end, *label, *from, *to, *precision, *format, *ids, *end_mark, *timeout, *explain,
      {name: field, in: query, schema: {type: string, default: voltage}},
      {name: nominal, in: query, schema: {type: number, default: 230}}]
    get: &voltage
      tags: [router]
      summary: Each meter's voltage variations by EN 50160
      x-scope: read
      description: Rows have `windows`, `missing`, `interrupted`, `outside`, `beyond` and `verdict`
      responses: *rows
    post: *voltage
  /v1/history:
    parameters: [*meter, *prefix, *start, *end, *from, *to, *precision, *timeout,
      {name: limit, in: query, description: The page ends at the first new meter or time after so many rows. A row counts once for each four fields, schema: {type: integer, default: 10000, maximum: 50000}},
      {name: after, in: query, description: The `next` of the last page, schema: {type: string}}]
    get: &history
      tags: [router]
      summary: Each change that a replace has made to the readings of a range
      x-scope: read
      responses:
        "200":
          description: Rows in order of meter, time and edit. `complete` is false, beside `lost`, if the range touches a known loss
          content:
            application/json:
              schema:
                type: object
                required: [rows, complete]
                properties:
                  rows:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [meter, time, edit, edited, token, reason, old, new]
                      properties:
                        meter: {type: string}
                        time: {$ref: "#/components/schemas/Time"}
                        end: {$ref: "#/components/schemas/Time"}
                        edit: {type: integer}
                        edited: {$ref: "#/components/schemas/Time"}
                        token: {type: string}
                        reason: {type: string}
                        old: &changed {type: object, description: "The fields that changed and had a value. Each is a number or, if the row has `end`, a Summary"}
                        new: *changed
                        old_uncertain: {type: boolean, description: "The reading was lost or unverified when the replace came, so `old` is only what that found"}
                  next: {type: string}
                  retained_from: {$ref: "#/components/schemas/Time"}
                  warnings: {type: array, items: {type: string}}
                  doubts: {type: array, description: As in an answer of readings, items: {type: object}}
                  complete: {type: boolean}
        default: *error
    post: *history
  /v1/band:
    parameters: [*meter, *prefix, *start, *end, *label, *from, *to, *precision, *format, *ids, *end_mark, *timeout, *explain, *step, *tz,
      &field {name: field, in: query, required: true, schema: {type: string}, example: voltage},
      {name: min, in: query, schema: {type: number}, example: 207},
      {name: max, in: query, schema: {type: number}, example: 253}]
    get: &band {tags: [router], summary: The meters whose field left a band, x-scope: read, responses: *rows}
    post: *band
  /v1/top:
    parameters: [*meter, *prefix, *start, *end, *label, *from, *to, *precision, *format, *ids, *end_mark, *timeout, *explain, *step, *tz, *field,
      {name: "n", in: query, schema: {type: integer, default: 10}},
      {name: rank, in: query, schema: {type: string, default: mean, enum: [mean, min, max, sum, count]}},
      {name: order, in: query, schema: {type: string, default: desc, enum: [desc, asc]}}]
    get: &top {tags: [router], summary: The meters that rank highest or lowest by a field, x-scope: read, responses: *rows}
    post: *top
  /v1/latest:
    parameters: [*meter, *prefix, *start, *end, *label, *from, *to, *precision, *format, *ids, *end_mark, *timeout, *explain, *fields, *with_label,
      &limit {name: limit, in: query, description: "Most meters in the answer, or all", schema: {type: string, pattern: "^([0-9]+|all)$"}, example: "1"},
      &after {name: after, in: query, description: The `next` of the page before, schema: {type: string}}]
    get: &latest {tags: [router], summary: Each meter's last row, x-scope: read, responses: *rows}
    post: *latest
  /v1/silent:
    parameters: [*meter, *prefix, *start, *end, *label, *from, *to, *precision, *format, *ids, *end_mark, *timeout, *explain, *limit, *after,
      {name: since, in: query, required: true, schema: {type: string}, example: "2100-01-01T00:00:00Z"},
      {name: overdue, in: query, description: "With `by`, a meter that has an `_interval` must also have been silent for one and a half of those, or two and a half after a reading of the kind `energy`", schema: {type: boolean, default: false}},
      {name: by, in: query, description: "Labels. Each row then has `meters`, `silent` and `share`", explode: true, schema: {type: array, items: {type: string}}}]
    get: &silent {tags: [router], summary: The last row of each meter that has none since a time, x-scope: read, responses: *rows}
    post: *silent
  /v1/meters:
    parameters: [*meter, *prefix, *start, *end, *label, *from, *to, *precision, *format, *ids, *end_mark, *timeout, *explain, *limit, *after,
      {name: contains, in: query, description: A text that the ids must have, schema: {type: string}}]
    get: &meters {tags: [router], summary: The ids of the meters that have data, x-scope: read, responses: *rows}
    post: *meters
  /v1/schema:
    get:
      tags: [router]
      summary: What a reader must know to put its questions
      x-scope: read
      parameters: [{name: labels, in: query, description: "If false, `labels` is empty, and the answer does not wait for the first group or the cold store", schema: {type: boolean, default: true}}]
      responses:
        "200":
          description: The schema
          content:
            application/json:
              schema:
                type: object
                required: [fields, kinds, labels, cold_bucket, keep_raw]
                properties:
                  fields: {type: array, items: {type: string}}
                  kinds: {type: object, description: The kind of each field that has one, additionalProperties: {type: string}}
                  labels: {type: array, items: {type: string}}
                  cold_bucket: {type: integer, description: In nanoseconds}
                  hot_from: {type: string, format: date-time, description: Where the hot retention begins. It is left out if there is no cold tier}
                  keep_raw: {type: boolean}
                  unconfirmed: {type: boolean, description: The router reaches too few nodes to tell whether it has the newest fields and kinds}
        default: *error
  /v1/labels:
    get:
      summary: The labels of meters, with the times from which they hold
      description: With `label`, all the rows of each meter that has those labels at any time
      x-scope: read
      parameters: [*meter, *prefix, *label, *start, *end, *limit, *after, *precision]
      responses:
        "200":
          description: Rows in order of meter and time. If there is `next`, pass it as `after`
          content:
            application/json:
              schema:
                type: object
                required: [rows, names, version]
                properties:
                  rows: {type: array, items: {type: object, required: [meter, labels], properties: {meter: {type: string}, from: {$ref: "#/components/schemas/Time"}, labels: {type: object}}}}
                  names: {type: array, items: {type: string}, description: "The labels, and then any of the facts `_rate` and `_interval`"}
                  version: {type: integer}
                  next: {type: string}
        default: *error
    post:
      summary: Import labels. Either all the rows take effect, or none does
      x-scope: edit
      parameters: [*precision, {name: replace, in: query, description: Drop all present labels, schema: {type: boolean, default: false}}]
      requestBody:
        content: {text/csv: {schema: {type: string}, example: "meter,from,feeder\na,,F1\n"}}
      responses:
        "200":
          description: The new version, and how many meters the table had
          content: {application/json: {schema: {type: object, required: [version, meters], properties: {version: {type: integer}, meters: {type: integer}}}}}
        default: *error
  /v1/exchanges:
    get:
      summary: The declared exchanges of meters
      x-scope: read
      parameters: [*meter, *prefix, *start, *end, *limit, *after, *precision]
      responses:
        "200":
          description: Rows in order of meter and time. If there is `next`, pass it as `after`
          content:
            application/json:
              schema:
                type: object
                required: [rows, version]
                properties:
                  rows:
                    type: array
                    items:
                      type: object
                      required: [meter, field, at, final, initial]
                      properties: {meter: {type: string}, field: {type: string}, at: {$ref: "#/components/schemas/Time"}, final: {type: number}, initial: {type: number}}
                  version: {type: integer}
                  next: {type: string}
        default: *error
    post:
      summary: Import exchanges. Either all the rows take effect, or none does. A row with neither number withdraws one
      x-scope: edit
      parameters: [*precision, {name: replace, in: query, description: Drop all present exchanges, schema: {type: boolean, default: false}}]
      requestBody:
        content: {text/csv: {schema: {type: string}, example: "meter,field,at,final,initial\na,kwh,2027-01-05T10:02:10Z,8005,118\n"}}
      responses:
        "200":
          description: The new version, and what the table had. `unmatched` counts the withdrawals that found nothing. A count of 0 is left out
          content:
            application/json:
              schema:
                type: object
                required: [version, meters]
                properties: {version: {type: integer}, meters: {type: integer}, declared: {type: integer}, withdrawn: {type: integer}, unmatched: {type: integer}}
        default: *error
  /v1/changes:
    parameters: [*meter, *prefix, *precision, *format, *ids, *end_mark, *timeout, *explain,
      {name: from, in: query, required: true, description: "The `to` of the last complete answer. One that has gone cold is a 410", schema: {type: string}, example: "2100-01-01T00:00:00Z"},
      {name: to, in: query, description: "By default the newest final time. A later one is a 503", schema: {type: string}},
      {name: span, in: query, description: "In place of `to`, end at the next multiple of this duration if that is final", schema: {type: string}},
      {name: cluster, in: query, description: "That of the last answer. Another cluster's is a 409", schema: {type: string}},
      {name: late, in: query, description: "`only` leaves out the readings that came on time", schema: {type: string, default: also, enum: [also, only]}}]
    get: &changes {tags: [router], summary: The readings that were posted in a range of time, x-scope: read, responses: *rows}
    post: *changes
  /v1/replicas/{partition}/readings:
    parameters: [{name: partition, in: path, required: true, schema: {type: integer}, example: 1}, *precision, *format, *ids, *end_mark]
    get: &replica {tags: [store], summary: Every hot point that this store holds under one partition, x-scope: read, responses: *rows}
    post: *replica

  /api/v1/query:
    parameters:
      - &promql {name: query, in: query, required: true, schema: {type: string}, example: 'voltage{meter="a"}'}
      - {name: time, in: query, description: Seconds since the Unix epoch or RFC 3339, schema: {type: string}}
    get: &prometheus
      tags: [router]
      summary: Part of Prometheus's query API
      externalDocs: {url: "https://prometheus.io/docs/prometheus/latest/querying/api/"}
      x-scope: read
      responses: {default: {$ref: "#/components/responses/Object"}}
    post: *prometheus
  /api/v1/query_range:
    parameters:
      - *promql
      - {name: start, in: query, required: true, schema: {type: string}, example: "1798761600"}
      - {name: end, in: query, required: true, schema: {type: string}, example: "1798765200"}
      - {name: step, in: query, required: true, schema: {type: string}, example: 15s}
    get: *prometheus
    post: *prometheus
  /api/v1/series:
    parameters: [&match {name: "match[]", in: query, schema: {type: array, items: {type: string}}, example: voltage}, *limit]
    get: *prometheus
    post: *prometheus
  /api/v1/label/{name}/values:
    parameters: [{name: name, in: path, required: true, schema: {type: string}, example: meter}, *match, *limit]
    get: *prometheus
    post: *prometheus
  /api/v1/labels: &plainPrometheus {get: *prometheus, post: *prometheus}
  /api/v1/metadata: *plainPrometheus
  /api/v1/rules: *plainPrometheus
  /api/v1/query_exemplars: *plainPrometheus
  /federate:
    parameters:
      - {name: "match[]", in: query, required: true, description: A selector or NAME = EXPRESSION, schema: {type: array, items: {type: string}}, example: all_load = sum(load)}
      - {name: lookback_delta, in: query, description: How long a sample stays current, schema: {type: string}}
    get: &federate
      tags: [router]
      summary: The present results of PromQL expressions, for Prometheus to scrape
      x-scope: read
      responses:
        "200": {description: The series, content: {text/plain: {schema: {type: string}}}}
        default: {$ref: "#/components/responses/Object"}
    post: *federate

  /v1/schemes:
    get:
      summary: This node's own copy of the schemes that are in force in a range
      x-scope: read
      parameters: [*from, *to, *precision, {name: last, in: query, schema: {type: integer, minimum: 0}, description: "Only so many of the newest. 0 means all"}]
      responses:
        "200": {description: The timeline, content: {application/json: {schema: {$ref: "#/components/schemas/Timeline"}}}}
        default: *error
    post:
      summary: Make one scheme of all the changes, or none
      x-scope: admin
      parameters: [*precision]
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/ChangeRequest"}
            example: {request_id: first-split, changes: [{split: 1, at: [m]}]}
      responses:
        "200": {description: The scheme, content: {application/json: {schema: {$ref: "#/components/schemas/ChangeResult"}}}}
        default: *error
  /v1/partitions:
    get:
      summary: The partitions that overlap a range, within the cold retention
      x-scope: read
      parameters: [*from, *to, *precision, {name: meter, in: query, description: Only those that hold this meter, schema: {type: string}}]
      responses:
        "200": {description: The partitions, content: {application/json: {schema: {$ref: "#/components/schemas/Partitions"}}}}
        default: *error
  /v1/edits/{edit}/prepare:
    parameters: [&edit {name: edit, in: path, required: true, schema: {type: integer}, example: 1}]
    post:
      tags: [router]
      summary: Deal the time before the oldest point over the groups, by a sample of the ids that an import will bring
      x-scope: edit
      requestBody: {required: true, content: {application/json: {schema: {type: object, additionalProperties: false, properties: {meters: {type: array, items: {type: string}}, measurement: {type: string, description: "That of an import of strips. It becomes the cluster's if there is none yet"}}}, example: {meters: [a]}}}}
      responses: *object
  /v1/edits/{edit}/points:
    parameters: [*edit, *precision, {name: piece, in: query, required: true, schema: {type: integer, minimum: 0}, example: 1}]
    post:
      tags: [router]
      summary: Store the hot points of an import or a replace, and stage its cold ones
      x-scope: edit
      requestBody: *lines
      responses:
        "200": &imported {description: What has become of the points, content: {application/json: {schema: {$ref: "#/components/schemas/Imported"}}}}
        "422": *imported
        default: *error
  /v1/edits/{edit}/commit:
    parameters: [*edit, *precision]
    post:
      tags: [router]
      summary: "Make a piece's staged points durable. Repeat it until `done`, and send the piece again after a 409 with `resend`"
      x-scope: edit
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, additionalProperties: false, required: [piece], properties: {piece: {type: integer}, staged: {type: integer}, last: {type: boolean}, assume_repeats: {type: boolean}}}
            example: {piece: 1, staged: 0}
      responses: {"200": *imported, default: *error}
  /v1/plan:
    get:
      summary: What the autopilot would do now
      x-scope: admin
      responses:
        "200": {description: The plan, content: {application/json: {schema: {$ref: "#/components/schemas/Plan"}}}}
        default: *error

  /v1/init:
    post:
      summary: Form the cluster. While the answer is a 503, which says what it waits for, ask again
      x-scope: admin
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/InitRequest"}
      responses: &settings
        "200": {description: The settings, content: {application/json: {schema: {$ref: "#/components/schemas/Settings"}}}}
        default: *error
  /v1/init/begin:
    post:
      summary: Give a cluster that is not formed its id, under which `wattshed restore` takes its loans
      x-scope: admin
      responses:
        "200":
          description: The id, and whether the cluster has groups of stores yet
          content: {application/json: {schema: {type: object, properties: {cluster: {type: string}, has_groups: {type: boolean}}}}}
        default: *error
  /v1/recover:
    post:
      summary: Rebuild the named groups (0 is control) without their missing members. With without, rebuild control and every group that waits only for those nodes. With accept_loss, give up on the spans that are known to lack points. Each order that control lacks must be named in take or drop, or the request is a 409. With none, only list what that would cost
      x-scope: admin
      requestBody:
        content:
          application/json:
            schema: {type: object, properties: {groups: {type: array, items: {type: integer}}, without: {type: array, items: {type: string}}, accept_loss: {type: boolean}, stopped: {type: boolean, description: "The missing stores are known to have stopped. It is needed only if the cold store cannot be asked"}, take: {type: array, items: {type: string}}, drop: {type: array, items: {type: string}}, listing: {type: string, description: "That of an earlier answer. The request is a 409 if the known losses have changed since"}}}
            example: {groups: []}
      responses:
        "200": {description: "The groups without a majority, the known losses and the copies that are set aside", content: {application/json: {schema: {$ref: "#/components/schemas/Losses"}}}}
        default: *error
  /v1/fields:
    get: {summary: The cluster's fields and meter tag, x-scope: write, responses: *object}
  /v1/settings:
    get:
      summary: The cluster's settings, from this node's own copy
      x-scope: read
      parameters: [{name: confirmed, in: query, description: "Ask control first, or else most stores of a group. It is a 503 if neither answers", schema: {type: boolean, default: false}}]
      responses: *settings
    patch:
      summary: Change some settings. Shortening a retention is a 409 without allow_loss, and a max_age that reaches into cold time without allow_cold
      x-scope: admin
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/SettingsChange"}
            example: {hot_retention: 1209600000000000}
      responses: *settings
  /v1/backup:
    post:
      summary: Copy the cluster to another bucket. Begin with only its URL, and send each answer back until that is whole
      x-scope: admin
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Backup"}
      responses:
        "200": {description: How far the backup is, content: {application/json: {schema: {$ref: "#/components/schemas/Backup"}}}}
        default: *error
  /v1/backup/{id}:
    delete:
      summary: Abandon a running backup. Until it ends, a delete or a shorter retention gets a 409 that names its id
      x-scope: admin
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}, example: unknown}
      responses:
        "200": {description: It holds nothing up any more, content: {application/json: {schema: {type: object, required: [id], properties: {id: {type: string}}}}}}
        default: *error
  /v1/export:
    post:
      summary: Have the stores write a range to a bucket as Parquet. Repeat the request until the answer is whole; the export stops 15 s after the last
      x-scope: admin
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [url, from, to]
              properties:
                url: {type: string, description: "The bucket, with a prefix if it is shared"}
                from: {type: string, format: date-time}
                to: {type: string, format: date-time}
                prefix: {type: string}
                step: {type: string, description: "As in an aggregate. Without it, the rows are readings"}
                tz: {type: string}
                fields: {type: array, items: {type: string}}
                precision: {enum: [ns, us], default: ns, description: "The unit of the files' times. Spark needs us"}
      responses:
        "200":
          description: How far the export is
          content:
            application/json:
              schema:
                type: object
                required: [whole, parts, parts_done, files, rows, bytes]
                properties:
                  whole: {type: boolean}
                  parts: {type: integer}
                  parts_done: {type: integer}
                  files: {type: integer}
                  rows: {type: integer}
                  bytes: {type: integer}
                  trouble: {type: string, description: "The last failure, if nothing has been written since"}
                  warnings: {type: array, items: {type: string}}
        default: *error
  /v1/histories:
    post:
      summary: List the histories in the cold store between which rebuilt groups cannot choose, and pass on some choices. Ask again until those groups are gone from the list
      x-scope: admin
      requestBody:
        content:
          application/json:
            schema: {type: object, properties: {take: {type: object, description: "By group, the id of a history, or none"}}}
            example: {}
      responses:
        "200":
          description: By group, each history's id, site, points and the time of its last manifest
          content: {application/json: {schema: {type: object, required: [groups], properties: {groups: {type: object}}}}}
        default: *error
  /v1/cold:
    get:
      summary: Where the cluster keeps its cold data, for `wattshed check-cold`
      x-scope: read
      responses:
        "200":
          description: The cluster's id, its cold URL and its groups of stores
          content:
            application/json:
              schema:
                type: object
                required: [cluster, cold_url, groups, borrowing]
                properties:
                  cluster: {type: string}
                  cold_url: {type: string}
                  groups: {type: array, items: {type: integer}}
                  borrowing: {type: array, items: {type: integer}, description: The groups of a restored cluster that may still need its source}
        default: *error
  /v1/cold/{group}:
    get:
      summary: A group's current catalog, in the form of a manifest
      x-scope: read
      parameters: [{name: group, in: path, required: true, schema: {type: integer}, example: 1}]
      responses:
        "200": {description: The catalog, content: {application/json: {schema: {type: object}}}}
        default: *error
  /v1/cold/{group}/read-back:
    post:
      summary: Have a group's leader decode one file of its catalog from the bucket. Repeat the same body while the answer is pending
      x-scope: read
      parameters: [{name: group, in: path, required: true, schema: {type: integer}, example: 1}]
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, properties: {check: {type: string, description: A random number}, object: {type: string}}}
            example: {check: "7", object: 5f0c9b1e/1/000000000012}
      responses:
        "200":
          description: The outcome. It is empty if the file is sound, or no longer in the catalog
          content: {application/json: {schema: {type: object, properties: {pending: {type: boolean}, damage: {type: string}}}}}
        default: *error
  /v1/load:
    get:
      summary: The stored load that the control leader has seen since it was elected, for up to a day
      x-scope: read
      parameters: [*precision, {name: span, in: query, description: "How far back to go (default 2m). Steps are a sixtieth of 2m, 10m, 1h or 24h", schema: {type: string}, example: 10m}]
      responses:
        "200": {description: The load, content: {application/json: {schema: {$ref: "#/components/schemas/Load"}}}}
        default: *error
  /v1/status:
    get:
      summary: The health of the cluster and its nodes
      x-scope: read
      responses:
        "200": {description: The status, content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}}
        default: *error
  /v1/nodes/{name}/retire:
    post:
      summary: Start moving every replica off a node
      x-scope: admin
      parameters: [{name: name, in: path, required: true, schema: {type: string}, example: r2}]
      responses: {"202": {$ref: "#/components/responses/Object"}, default: *error}
  /v1/nodes/{name}/reinstate:
    post:
      summary: Let a node that is retiring or retired serve again
      x-scope: admin
      parameters: [{name: name, in: path, required: true, schema: {type: string}, example: r2}]
      responses: {"200": {$ref: "#/components/responses/Object"}, default: *error}
  /v1/status/cold:
    get:
      summary: The `time` and `cold_before` of the status, which an import needs. A token with a prefix may ask too
      x-scope: edit
      responses: {"200": {$ref: "#/components/responses/Object"}, default: *error}
  /v1/edits:
    get:
      summary: The record of imports, replaces and deletes, oldest first
      x-scope: edit
      parameters: [{name: meters_of, in: query, description: "List only this delete and those that are shelved with it, with their meters", schema: {type: integer}}]
      responses:
        "200": {description: The edits, content: {application/json: {schema: {$ref: "#/components/schemas/Edits"}}}}
        default: *error
    post:
      summary: Begin an import or a replace, or with an admin token make a delete, which returns once its points are hidden. The same request_id gets the same edit
      x-scope: edit
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [kind]
              properties:
                request_id: {type: string, maxLength: 128}
                kind: {type: string, enum: [import, replace, delete]}
                reason: {type: string, description: "Up to 500 bytes, which the record and /v1/history show"}
                meters: {type: array, items: {type: string}, description: Of a delete}
                restores: {type: integer, minimum: 0, description: "Of a replace. It may store points in the time of the deletes up to this number, and by default of none"}
                from: {type: string, description: "Of a delete, in RFC 3339; by default 1970"}
                to: {type: string, description: "Of a delete, in RFC 3339; by default and at most the horizon"}
            example: {request_id: ticket-1, kind: delete, meters: [north/gone]}
      responses:
        "200": {description: Its number, content: {application/json: {schema: {type: object, required: [edit], properties: {edit: {type: integer}}}}}}
        default: *error
  /v1/disputes:
    get:
      summary: The first 10,000 points that have a second value, which may have been acknowledged and could not be stored
      x-scope: read
      parameters: [{name: meter, in: query, schema: {type: array, items: {type: string}}}]
      responses:
        "200":
          description: The disputes in order of meter and time, and how many there are
          content:
            application/json:
              schema:
                type: object
                required: [disputes, count]
                properties:
                  count: {type: integer}
                  disputes:
                    type: array
                    items:
                      type: object
                      required: [id, meter, time, other]
                      properties:
                        id: {type: string}
                        meter: {type: string}
                        time: {type: string}
                        stored: {type: object, description: "Each field's value. It is absent if the time was cold when the dispute arose"}
                        other: {type: object, description: "It is empty after a restore from the cold store"}
        default: *error
  /v1/disputes/settle:
    post:
      summary: End some disputes. Their other values are dropped, or stored by a replace. An id of no open dispute is passed over
      x-scope: admin
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [keep, ids]
              properties:
                keep: {type: string, enum: [stored, other]}
                ids: {type: array, minItems: 1, maxItems: 10000, items: {type: string}}
            example: {keep: stored, ids: [1-00c0ffee00c0ffee]}
      responses:
        "200":
          description: The ids that were settled, and those that stay open since their time is cold
          content: {application/json: {schema: {type: object, required: [settled, cold], properties: {settled: {type: array, items: {type: string}}, cold: {type: array, items: {type: string}}}}}}
        default: *error
  /v1/maintenance:
    post:
      summary: Excuse nodes, or with none the node that is asked, for a time; 0 ends it. A 409 if a group would lose its majority
      x-scope: admin
      requestBody:
        content:
          application/json:
            schema: {type: object, additionalProperties: false, properties: {nodes: {type: array, items: {type: string}}, for: {type: integer, description: Nanoseconds}}}
            example: {nodes: [r1], for: 60000000000}
      responses: {"200": {$ref: "#/components/responses/Object"}, default: *error}
  /v1/clocks/accept:
    post:
      summary: Have cluster time follow a jump of the clocks now
      x-scope: admin
      responses: {"200": {$ref: "#/components/responses/Object"}, default: *error}
  /v1/ticket:
    get:
      summary: >
        A ticket for the Wattshed-Ticket header of one change of the settings, tokens, nodes, clocks, edits or labels, of a recovery,
        or of one round of a backup or an export.
        That request then takes effect at most once. It is a 412, and does nothing, if a later change has overtaken it.
        A request with no ticket is a 428 if its repeat could destroy data, undo a later order or bring back access
      x-scope: edit
      parameters:
        - {name: for, in: query, schema: {type: string, default: control, enum: [control, labels]}}
        - {name: renew, in: query, description: A ticket that has got a 412, schema: {type: string}}
      responses:
        "200": {description: "The ticket, which is empty until the cluster has formed", content: {application/json: {schema: {type: object, required: [ticket], properties: {ticket: {type: string}}}}}}
        default: *error
  /v1/access:
    get:
      summary: The token with which it is asked. Its name is empty on a cluster with no credentials
      x-scope: read
      responses:
        "200": {description: The token, content: {application/json: {schema: {type: object, required: [name], properties: {name: {type: string}, scope: {type: string}, prefix: {type: string}, labels: {type: array, items: {type: string}}}}}}}
        default: *error
  /v1/tokens:
    get:
      summary: The names and scopes of the revocable tokens
      x-scope: admin
      responses:
        "200": {description: The tokens, content: {application/json: {schema: {$ref: "#/components/schemas/Tokens"}}}}
        default: *error
  /v1/tokens/{name}:
    parameters: [{name: name, in: path, required: true, schema: {type: string}, example: grafana}]
    put:
      summary: Grant a token, given the hash of a secret that the client drew
      x-scope: admin
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/TokenGrant"}
            example: {scope: read, sha256: 0123456789abcdef0123456789abcdef0123456789abcdef0123456789abcdef}
      responses: *object
    delete: {summary: Revoke a token and stop its queries, x-scope: admin, responses: *object}
  /v1/revoke:
    post:
      summary: Revoke the certificates of hosts, and the tokens created since some time
      x-scope: admin
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                hosts: {type: array, items: {type: string}}
                issued_before: {type: string, format: date-time, description: "By the clock that issued the certificates. The default is now"}
                tokens_since: {type: string, format: date-time}
            example: {hosts: [db9.example.net]}
      responses: *object
  /v1/unreached:
    get: {summary: "The `nodes` that do not confirm within 3 s that they know of every revocation", x-scope: admin, responses: *object}
  /v1/queries:
    get: {summary: "The running `queries` of all routers, and the `silent` routers", x-scope: admin, responses: *object}
  /v1/queries/{id}:
    parameters: [{name: id, in: path, required: true, schema: {type: string}, example: k3v7q2m5xa}]
    delete: {summary: Stop a running query, x-scope: admin, responses: *object}

  /ready:
    get: {summary: 200 once this process can do its job, x-scope: public, security: [], responses: *object}
  /metrics:
    get: {summary: Metrics in Prometheus's text format, x-scope: monitor, responses: &file {"200": {description: The content}, default: *error}}
  /debug/pprof/{profile}:
    get:
      summary: A Go profile, such as profile (CPU), heap or goroutine
      x-scope: admin
      parameters: [{name: profile, in: path, required: true, schema: {type: string}, example: heap}]
      responses: *file
  /openapi.yaml:
    get: {summary: This description, x-scope: public, security: [], responses: *file}
  /:
    get: {tags: [router], summary: The console, x-scope: public, security: [], responses: *file}
  /console/{file}:
    get:
      tags: [router]
      summary: One of the console's files
      x-scope: public
      security: []
      parameters: [{name: file, in: path, required: true, schema: {type: string}, example: main.js}]
      responses: *file

components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: "`Authorization: Token …` works too"}
    basic: {type: http, scheme: basic, description: "The token is the password, and the user name is ignored"}

  parameters:
    meter: {name: meter, in: query, description: A meter id; repeat it for more, schema: {type: array, items: {type: string}}}
    prefix: {name: prefix, in: query, description: In place of meter; empty chooses all, allowEmptyValue: true, schema: {type: string}, example: ""}
    from: {name: from, in: query, description: "RFC 3339, or an integer with precision", schema: {type: string}, example: "2000-01-01T00:00:00Z"}
    to: {name: to, in: query, description: "RFC 3339, or an integer with precision", schema: {type: string}, example: "2100-01-01T00:00:00Z"}
    precision: {name: precision, in: query, description: "Times are integers in this unit, in and out", schema: {type: string, enum: [ns, us, ms, s]}}
    format: {name: format, in: query, schema: {type: string, default: json, enum: [json, csv, parquet, columns]}}
    end_mark: {name: end_mark, in: query, description: "Text to follow the answer, before a JSON answer with no rows that says whether it was whole", schema: {type: string}}
    ids: {name: ids, in: query, description: "In CSV, leave even an id that looks like a formula unguarded", schema: {type: string, enum: [exact]}}
    timeout: {name: timeout, in: query, description: "Deadline of the whole answer, at most 24h", schema: {type: string, default: 10m}}
    explain: {name: explain, in: query, description: "Say what was read. It needs JSON, or an end_mark", schema: {type: boolean}, example: true}

  responses:
    Error:
      description: A 503 may be retried. Any other failure is final
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Refused:
      description: Some lines are refused, for good (422) or for now (503). The others are durable
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}
    Object:
      description: A JSON object
      content: {application/json: {schema: {type: object}}}
    Rows:
      description: Rows in order of meter and time. An answer that lacks `complete` broke off
      content:
        application/json: {schema: {$ref: "#/components/schemas/Rows"}}
        text/csv: {schema: {type: string}}
        application/vnd.apache.parquet: {schema: {type: string, format: binary}}

  schemas:
    Time:
      description: RFC 3339, or an integer with precision
      oneOf: &times [{type: string, format: date-time}, {type: integer, format: int64}]
    Duration: {type: integer, format: int64, description: Nanoseconds}
    Error:
      type: object
      additionalProperties: false
      required: [code, message, error]
      properties:
        code: &text {type: string}
        message: *text
        error: {type: string, description: The same as message}
        undecided: {type: boolean, description: "An admin's request may still take effect"}
        accepted: {type: integer, description: "Points not refused, repeats included"}
        refused: {type: array, items: {$ref: "#/components/schemas/Refusal"}}
    Refusal:
      type: object
      additionalProperties: false
      required: [reason, retryable]
      properties:
        reason: {type: string, enum: [invalid, conflict, too_old, future, forbidden, scheme_unsure, unavailable, overloaded]}
        retryable: &flag {type: boolean}
        lines: {type: array, items: &integer {type: integer}, description: "Counted from 1. Without it, the whole batch"}
        detail: *text
    Rows:
      type: object
      additionalProperties: false
      required: [rows]
      properties:
        rows: {type: array, items: {$ref: "#/components/schemas/Row"}}
        from: &time {$ref: "#/components/schemas/Time"}
        to: *time
        retained_from: *time
        since: {description: "In silent, the earlier time by which the meters had to be judged", oneOf: *times}
        looked_back_to: {description: "In latest, silent and meters without `from`. A meter with no point since then is left out", oneOf: *times}
        first_step: {description: "If `step` is a duration of a week or more, when the first step of the range begins", oneOf: *times}
        cluster: {type: string, description: "In changes, the id to give with the next call"}
        reread: {type: array, items: {type: object}, description: "In changes, the meters [start, end) and times [from, to) to drop, and unless erased is true to read afresh"}
        unplaced: {type: number, description: "In energy and total, what registers rose over long gaps that no row contains"}
        breaks: {type: integer}
        estimated: {type: boolean, description: Some rows come from summaries that are older than the field's kind}
        next: *text
        explain: {type: object}
        warnings: {type: array, items: *text}
        remarks: {type: array, items: *text, description: The warnings that no other key implies}
        doubts:
          type: array
          description: The spans in which the answer may be short (unverified), or have the wrong one of two values (disputed)
          items: {type: object, properties: {kind: {type: string, enum: [unverified, disputed]}, start: *text, end: *text, from: *time, to: *time}}
        error: *text
        message: *text
        lost:
          type: array
          description: The spans of the range that lack points or, unless they are proven, may
          items: {type: object, properties: {start: *text, end: *text, from: *time, until: *time, proven: *flag, may_hold_refused: *flag}}
        complete: *flag
    Row:
      type: object
      description: One point, or with `end` a summary. Every other key is a field's name
      properties: {meter: *text, time: *time, end: *time, posted: *time, edit: *integer, count: *integer, labels: {type: object}, estimated: {type: boolean}, verdict: {type: string, enum: [pass, fail, unknown]}}
      additionalProperties:
        oneOf: [&number {type: number}, {$ref: "#/components/schemas/Summary"}]
    Summary:
      type: object
      additionalProperties: false
      required: [count, min, max, sum]
      properties: {count: *integer, min: *number, max: *number, sum: {type: number, nullable: true}}
    Timeline:
      type: object
      additionalProperties: false
      required: [horizon, time, schemes]
      properties:
        horizon: *time
        time: *time
        schemes: {type: array, items: {$ref: "#/components/schemas/Scheme"}}
        partial: &partial {type: boolean, description: Control lacks some of the folded schemes of the range}
    Scheme:
      type: object
      additionalProperties: false
      required: [version, effective, begins, ends]
      properties: {version: *integer, effective: *time, begins: &integers {type: array, items: *integer}, ends: *integers, backdated: *integers, reason: *text, request_id: *text}
    Imported:
      type: object
      required: [accepted, refused]
      properties:
        code: *text
        message: *text
        error: *text
        done: *flag
        accepted: *integer
        staged: *integer
        refused:
          type: array
          items:
            type: object
            required: [reason, retryable, detail]
            properties: {reason: *text, retryable: *flag, detail: *text, lines: *integers, meter: *text, time: *time, end: *time, points: *integer}
    ChangeRequest:
      type: object
      additionalProperties: false
      required: [changes]
      properties:
        request_id: {type: string, description: The same id again gives the same answer; with other changes it is a 409}
        hold: {type: integer, description: For how many nanoseconds the autopilot must not undo the changes; a day by default}
        changes:
          type: array
          items:
            type: object
            description: One of split (with at), merge, and move (with to)
            additionalProperties: false
            properties: {split: *integer, at: &texts {type: array, items: *text}, merge: *integers, move: *integer, to: *text}
    ChangeResult:
      type: object
      additionalProperties: false
      required: [version, effective]
      properties: {version: *integer, effective: *time}
    Partitions:
      type: object
      required: [partitions]
      properties: {partitions: {type: array, items: {$ref: "#/components/schemas/Partition"}}, partial: *partial}
    Partition:
      type: object
      additionalProperties: false
      required: [id, start, end, from, until, group, replicas, leader, rate]
      properties:
        id: *integer
        start: *text
        end: {type: string, description: Empty at the top of the key space}
        from: *time
        until: {nullable: true, oneOf: *times, description: Null while the partition is open}
        group: *integer
        replicas: *texts
        leader: {type: string, description: Empty if there is none or control cannot be asked}
        rate: {type: number, description: Points a second that it was offered lately}
    Load:
      type: object
      additionalProperties: false
      required: [time, steps]
      description: "`latest` covers the last 4 to 30 seconds, and is absent if they were not seen. Nor was any time that no step covers"
      properties:
        time: *time
        latest: {$ref: "#/components/schemas/LoadStep"}
        steps: {type: array, items: {$ref: "#/components/schemas/LoadStep"}}
    LoadStep:
      type: object
      additionalProperties: false
      required: [from, to, stored, partitions, rates, groups]
      properties:
        from: *time
        to: *time
        stored: {type: number, description: "Points a second that the `groups` stored, each once however often it was sent"}
        partitions: *integers
        rates: {type: array, items: {type: number}, description: "For each of `partitions`, the points a second that it stored. A group's exact count is shared among its partitions by a sample"}
        groups: {type: array, items: *integer, description: The groups whose leaders reported. The load of any other is unknown}
    Plan:
      type: object
      additionalProperties: false
      required: [reason, ends, begins]
      properties:
        reason: *text
        ends: *integers
        begins: {type: array, items: {type: object, properties: {start: *text, end: *text, replicas: *texts}}}
    Losses:
      type: object
      required: [losses, lost, set_aside, orders]
      properties:
        orders:
          type: array
          description: Those that control lacks
          items:
            type: object
            properties:
              name: {type: string}
              time: {type: string, format: date-time}
              effect: {type: string}
              outcome: {type: string, enum: [taken, dropped]}
        listing: {type: string}
        losses:
          type: array
          items:
            type: object
            properties:
              group: {type: integer}
              missing: {type: array, nullable: true, items: {type: string}}
              survivor: {type: string}
              partitions: {type: array, nullable: true, items: {type: integer}}
              effect: {type: string}
              recovered: {type: boolean}
              awaiting_proof: {type: boolean}
        lost:
          type: array
          items:
            type: object
            properties:
              group: {type: integer}
              start: {type: string}
              end: {type: string}
              from: {type: string, format: date-time}
              until: {type: string, format: date-time, nullable: true}
              accepted: {type: boolean}
        set_aside:
          type: array
          items:
            type: object
            properties:
              node: {type: string}
              group: {type: integer}
              folder: {type: string}
              reason: {type: string}
              surplus: {type: boolean}
              released: {type: boolean}
    Backup:
      type: object
      additionalProperties: false
      required: [to]
      properties:
        to: {type: string}
        keep: {type: integer, description: "Nanoseconds that a backup stays after the next began (default for ever)"}
        id: {type: string}
        began: {type: integer, description: The nanosecond before which all that was acknowledged is copied}
        groups: {type: array, nullable: true, items: {type: integer}}
        pending: {type: array, nullable: true, items: {type: integer}}
        parts: {type: object, description: "By group, what each that has finished has put there. A part's `lacks` are the times of which points were lost"}
        attempt: {type: integer}
        recorded: {type: boolean}
        borrowers: {type: array, items: {type: string}, description: The restored clusters whose loans have limited the pruning}
        finished_bytes: {type: integer}
        done_bytes: {type: integer}
        total_bytes: {type: integer}
        whole: {type: boolean}
        trouble: {type: string, description: Why an attempt failed. The next follows by itself}
    InitRequest:
      type: object
      additionalProperties: false
      required: [stores]
      properties:
        stores: {type: integer, description: How many stores to wait for}
        restore: {type: object, description: What `wattshed restore` has read from the source. It takes the place of the cuts}
        cuts: {type: array, nullable: true, items: *text, description: Sorted ids at which scheme 1 is cut}
        settings: {$ref: "#/components/schemas/Settings"}
    Settings:
      type: object
      additionalProperties: false
      properties:
        replicas: *integer
        lead: &duration {$ref: "#/components/schemas/Duration"}
        late_window: *duration
        max_future: *duration
        max_age: *duration
        hot_retention: *duration
        cold_bucket: *duration
        cold_retention: *duration
        keep_raw: *flag
        cold_url: *text
        fields: *texts
        meter_tag: *text
        autopilot: *flag
        min_front: {type: integer, description: The fewest groups that take live points; absent for the default of 16}
        ignore_tags: *texts
        field_tags: *texts
        field_kinds: &kinds {type: object, additionalProperties: *text}
        first_kinds: {type: object, additionalProperties: *text, description: The first kind of each field whose kind has changed}
        measurements: *texts
        dropping: &dropping {$ref: "#/components/schemas/Dropping"}
    Dropping:
      type: object
      description: The names that an upgraded cluster has dropped, for each setting that no operator has chosen yet
      additionalProperties: false
      properties: {tags: *texts, measurements: *texts}
    SettingsChange:
      type: object
      additionalProperties: false
      properties: {lead: *duration, max_future: *duration, max_age: *duration, hot_retention: *duration, cold_retention: *duration, cold_url: *text, autopilot: *flag, min_front: {type: integer}, fields: *texts, field_kinds: *kinds, ignore_tags: *texts, field_tags: *texts, measurements: *texts, allow_loss: *flag, allow_cold: *flag}
    Status:
      type: object
      additionalProperties: false
      required: [health, settled, nodes, time, problems]
      properties:
        health: {type: string, enum: [ok, degraded, failing]}
        settled: *flag
        benched: {type: integer, description: The groups that keep a replica out of sync because it often falls late}
        front: {type: object, description: The groups and stores that take live points, properties: {groups: {type: integer}, all_groups: {type: integer}, stores: *texts}}
        max_age: *duration
        dropping: *dropping
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
        time: {type: string, format: date-time, description: Cluster time}
        headroom:
          type: object
          description: How busy the busiest node is, and would be after the loss of a zone or while a quarter of the fleet triples its rate
          additionalProperties: false
          required: [now, heatwave]
          properties:
            now: &outlook {type: object, additionalProperties: false, required: [node, busy, borne], properties: {node: *text, busy: {type: number}, borne: *flag}}
            zone_lost: *outlook
            fragility: {type: string, description: "Which zone's loss would take a majority, if any would"}
            heatwave: *outlook
        cold_before: {type: string, format: date-time, description: "Where cold time ends, if that is within a hot retention that was lengthened"}
        problems: {type: array, items: {type: object, required: [kind, message], properties: {kind: *text, message: *text}}}
    Node:
      type: object
      additionalProperties: false
      required: [name, roles, http, state, control_leader, points_applied]
      properties:
        name: *text
        roles: {type: array, items: {type: string, enum: [control, store, router]}}
        zone: *text
        http: *text
        leads: {type: integer, description: How many data groups it leads}
        maintenance_until: {type: string, format: date-time}
        state: {type: string, enum: [up, down, catching_up, retiring, retired, unknown]}
        control_leader: *flag
        points_applied: *integer
        work: {type: object, additionalProperties: {type: number}, description: The part of its cores that each kind of work has taken in about the last two minutes}
    TokenGrant:
      type: object
      additionalProperties: false
      required: [scope, sha256]
      properties:
        scope: &scope {type: string, enum: [write, read, edit, monitor, admin]}
        prefix: {type: string, description: "Limits a read, write or edit token to the meters whose ids begin so"}
        labels: &limit_labels {type: array, description: "NAME:VALUE. Limits a read token to the time in which meters have these labels", items: {type: string}}
        sha256: {type: string, pattern: "^[0-9a-f]{64}$"}
        expires: {type: string, format: date-time}
    Edits:
      type: object
      required: [edits]
      properties:
        edits:
          type: array
          items:
            type: object
            required: [edit, kind, time, token, state]
            properties:
              edit: {type: integer}
              request_id: {type: string}
              kind: {type: string, enum: [import, replace, delete]}
              time: {type: string}
              token: {type: string, description: The name of the token that asked}
              restores: {type: integer}
              meters: {type: array, items: {type: string}}
              shelved: {type: boolean, description: "The meters are left out, and `meters_of` gives them"}
              meter_count: {type: integer, description: Of a shelved delete}
              from: {type: string}
              to: {type: string}
              state: {type: string, enum: [running, purging, done, failed]}
              reason: {type: string, description: "The one that was given, or else the same as `detail`"}
              detail: {type: string, description: "Why it is still purging, or has failed"}
              kept_objects: {type: array, items: {type: string}, description: "In the oldest purging delete, up to 1,000 objects of the cold store that hold deletes up until they expire"}
    Tokens:
      type: object
      required: [tokens]
      properties:
        tokens: {type: array, items: {type: object, additionalProperties: false, properties: {name: *text, scope: *scope, prefix: *text, labels: *limit_labels, created: *text, expires: *text}}}
