# A shop made of unmodified Debian programs. README.md explains it, and run.sh names missing packages.
# The scripts are inline so that this file runs anywhere; on real machines they would be installed files.
version: 1
region: shop

orchestrator:
  nodes:
    - {name: ledger-1, address: 127.2.1.1}
    - {name: ledger-2, address: 127.2.1.2}
    - {name: ledger-3, address: 127.2.1.3}

domains:
  - {name: site, budget_watts: 4} # At the default of 1 watt, at most 4 instances start at once.

machines:
  - {name: m1, address: 127.2.0.1, domain: site}
  - {name: m2, address: 127.2.0.2, domain: site}
  - {name: m3, address: 127.2.0.3, domain: site}

services:
  - name: etcd
    machines: [m1, m2, m3]
    port: 2379
    user: etcd
    min_ready: 2
    start_together: true # No member passes its probe before two run.
    start_estimate: 3s
    probe: {grpc: ""}
    command:
      - sh
      - -ec
      - |
        # LUMEN_PEERS lists ADDRESS:PORT for each member. A member's name is its address.
        members=$(echo "$LUMEN_PEERS" | sed -E 's|([^,]+):[0-9]+|\1=http://\1:2380|g')
        peer=http://$LUMEN_ADDRESS:2380 client=http://$LUMEN_ADDRESS:$LUMEN_PORT
        exec etcd --name "$LUMEN_ADDRESS" --data-dir member --initial-cluster "$members" \
          --listen-peer-urls "$peer" --initial-advertise-peer-urls "$peer" \
          --listen-client-urls "$client" --advertise-client-urls "$client"

  - name: postgres
    machines: [m1]
    port: 5432
    user: postgres
    start_estimate: 3s
    env: {FSYNC: "on"}
    probe: {exec: [pg_isready, --username, shop, --host, "${LUMEN_ADDRESS}", --port, "${LUMEN_PORT}"], timeout: 10s}
    command:
      - sh
      - -ec
      - |
        PATH=$(printf '%s\n' /usr/lib/postgresql/*/bin | sort -V | tail -1):$PATH
        if [ ! -d cluster ]; then # The rename makes the creation atomic.
          rm -rf new
          initdb --auth reject new
          printf 'CREATE USER shop\nCREATE DATABASE shop OWNER shop\n' | postgres --single -D new postgres
          echo "host shop shop samenet trust" >new/pg_hba.conf
          sync new/pg_hba.conf
          mv new cluster
          sync .
        fi
        exec postgres -D cluster -h "$LUMEN_ADDRESS" -p "$LUMEN_PORT" -k "" -c fsync="$FSYNC" -c dynamic_shared_memory_type=mmap

  - name: migration
    type: oneshot # It runs again after each boot, so it is idempotent.
    machines: [m2]
    depends_on: [postgres]
    user: nobody
    start_estimate: 1s
    command:
      - sh
      - -ec
      - |
        endpoint=$(curl -sSf "$LUMEN_DISCOVERY_URL/v1/services/postgres" | jq -r '.instances[] | "\(.address):\(.port)"')
        psql "postgresql://shop@${endpoint:?}/shop" -c "CREATE TABLE IF NOT EXISTS orders (id text PRIMARY KEY, number bigint UNIQUE)"

  - name: redis
    machines: [m3]
    port: 6379
    user: redis
    start_estimate: 1s
    probe: {notify: true}
    command: [redis-server, --supervised, systemd, --save, "", --bind, "${LUMEN_ADDRESS}", --port, "${LUMEN_PORT}"]

  - name: app
    machines: [m2, m3]
    port: 8000
    depends_on: [etcd, postgres, migration, redis]
    user: nobody
    min_ready: 1
    start_estimate: 1s
    probe: {http: /ready}
    command:
      - /usr/bin/python3
      - -c
      - |
        import contextlib, http.server, json, os, socketserver, urllib.request
        import psycopg2, redis

        def fetch_json(url, body=None):
            with urllib.request.urlopen(url, body, timeout=30) as response:
                return json.load(response)

        def look_up_service(name):
            instance = fetch_json(f"{os.environ['LUMEN_DISCOVERY_URL']}/v1/services/{name}")["instances"][0]
            return instance["address"], instance["port"]

        def run_query(statement, *parameters):
            host, port = look_up_service("postgres")
            with contextlib.closing(psycopg2.connect(host=host, port=port, user="shop")) as database, database, database.cursor() as cursor:
                cursor.execute(statement, parameters)
                return [row[0] for row in cursor]

        def allocate_number():
            reply = fetch_json("http://%s:%d/v3/kv/put" % look_up_service("etcd"), b'{"key": "bnVtYmVy"}')
            return int(reply["header"]["revision"])

        def count_request():
            return redis.Redis(*look_up_service("redis")).incr("request_count")

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self):
                if self.path == "/ready":
                    return self.send_json()
                self.send_json(request_count=count_request(), orders=run_query("SELECT id FROM orders ORDER BY number"))

            def do_POST(self):
                [order] = run_query("INSERT INTO orders VALUES (gen_random_uuid(), %s) RETURNING id", allocate_number())
                self.send_json(request_count=count_request(), order=order)

            def send_json(self, **fields):
                body = json.dumps(fields).encode() + b"\n"
                self.send_response(200)
                self.send_header("Content-Length", len(body))
                self.end_headers()
                self.wfile.write(body)

        # Like much real software, it exits if it starts before a dependency.
        run_query("SELECT count(*) FROM orders"), allocate_number(), count_request()
        socketserver.ThreadingTCPServer.allow_reuse_address = True
        socketserver.ThreadingTCPServer((os.environ["LUMEN_ADDRESS"], int(os.environ["LUMEN_PORT"])), Handler).serve_forever()

  - name: nginx
    machines: [m1]
    port: 8080
    depends_on: [app]
    user: www-data
    start_estimate: 1s
    env:
      CONFIGURATION: |
        daemon off;
        pid nginx.pid;
        error_log stderr;
        events {}
        http {
          include resolver.conf;
          access_log off;
          client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp; uwsgi_temp_path temp; scgi_temp_path temp;
          server {
            listen ${LUMEN_ADDRESS}:${LUMEN_PORT};
            set $app app.service.lumen; # With a variable, nginx resolves the name again when it expires.
            location / { proxy_pass http://$app:8000; }
          }
        }
    command:
      - sh
      - -ec
      - |
        agent=${LUMEN_DISCOVERY_URL#http://}
        echo "resolver ${agent%:*}:7453 valid=1s;" >resolver.conf
        echo "$CONFIGURATION" >nginx.conf
        exec nginx -e stderr -p "$PWD" -c nginx.conf
