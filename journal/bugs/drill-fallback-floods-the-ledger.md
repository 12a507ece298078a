# An overloaded region flooded the ledger nodes, and never recovered

- **Found by:** a model testing the full-size drill.
- **Symptom:** In the full-size drill with dead machines, 39,277 of 1,972,835 instances were ready after 1,500 s, with 456,000 established sockets. The fix of record/17 had caused this.
- **Cause:** Agents whose relays were merely slow dialed all five nodes at once. Those handshakes and streams kept every relay slow.
- **Fix:** The fallback waits as at boot if a timer or a reply was late in the last 10 s. Two rules that looked only at timers changed nothing: on a saturated host the timers are on time, and the sockets wait.
- **Cost:** From 4,000 machines on, an agent that is late, or has a full link, and then loses all three candidates is suspended until its fallback, at most 20 s later.
- **Test:** `TestOverloadPostponesTheFallback`; the drill of docs/performance.md.
