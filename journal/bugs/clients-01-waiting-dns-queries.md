# Waiting DNS queries made HAProxy drop healthy backends

- **Found by:** a model testing discovery and its clients.
- **Symptom:** Behind 1,000 queries for unready services, an answer took 3.1 s, and HAProxy dropped ready instances.
- **Cause:** At 256 waiting queries a connection was no longer read. HAProxy had a second cause: it opens a connection for every 4 unanswered queries, and ran out of sockets.
- **Fix:** A query beyond the limit gets SERVFAIL at once. Over TCP, only 16 queries with a fresh view wait for a ready instance.
- **Cost:** Further ones get SERVFAIL without the wait of 1 s.
- **Test:** `TestQueriesBeyondTheLimitsOfWaitsAreAnsweredAtOnce`; script `clients/01`.
