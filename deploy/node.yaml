# Settings of one node, for /etc/wattshed/node.yaml. Each key is a flag of `wattshed node`.

# These differ from host to host.
name: db1
roles: [control, store]
zone: north
advertise: db1.example.net:7086

# These are the same everywhere.
control: [db1.example.net:7086, db2.example.net:7086, db3.example.net:7086]
listen: :7086
http: :8086
dir: /var/lib/wattshed
credentials: /etc/wattshed/credentials
log-format: json
