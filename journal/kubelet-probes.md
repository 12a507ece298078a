# A pod's readiness without the kubelet

**Problem.** In a cold start the API server is down, so an agent runs a pod's probes itself. It called pods ready that the kubelet did not (`field/14`), and each earlier fix had added one field or one note.
The rule is now: **no imported probe passes before the kubelet's would, or the import lists why.** Passing later costs time, and passing earlier starts a dependent too soon.

## The comparison

Read in kubernetes/kubernetes: `pkg/kubelet/prober/worker.go` and `pkg/probe/http/http.go` at `008b3652`, `prober_manager.go` at `0181833d`, `pkg/probe/http/request.go` at `63e1b19c`,
`pkg/probe/grpc/grpc.go` at `04791b49`, `pkg/kubelet/status/generate.go` at `004b6af5`, and a copy of `prober.go`. No real kubelet was run for it.

| the kubelet | before | now |
| --- | --- | --- |
| A pod is ready when every container and sidecar is. | The first probe; listed | All, in `also` |
| No readiness probe runs until the container's startup probe has passed. That one then stops. | Ignored | `once`. It holds the probes of all containers, which is later. |
| No probe runs for `initialDelaySeconds` after the container's start. | Ignored | `initial_delay`, from the first accepted connection |
| `successThreshold` successes, a period apart | One | `success_duration` of all but one period |
| `failureThreshold` failures, a period apart | 3, 5 s apart | The lowest count and the shortest period of the pod, and at most those |
| `timeoutSeconds`, 1 by default | At least 2 s, so an answer in 1.5 s passed | The same |
| A new container begins again, unready. | Its first success | A refused connection restarts the delay and the startup probes. |
| After its own restart, a running container keeps its state. | The same | An adopted instance that was ready does. One that is only observed skips the delays, and not the startup probes. |
| Status 200 to 399 passes. | The same | The same |
| It follows redirects to the same host name, at any port and scheme, and fails at the tenth. One to another host passes. | Each passed | `like_kubelet`, on the same `http.Client` logic |
| It reads 10 KiB of the body, and an error there is no success. | Not read | `like_kubelet` |
| It sends `User-Agent: kube-probe/VERSION` and `Accept: */*` unless `httpHeaders` has them. `Host` sets the host. | Go's agent; with headers a TCP probe, listed | `like_kubelet` with the version 1.0, and `headers`. Repeated ones are joined by commas. |
| HTTPS without verification | A TCP probe; listed | `tls` |
| An invalid path is escaped. | A TCP probe; listed | Escaped |
| `host` replaces the pod's address, in the node's network. | Left out; listed | `address`, also for `localhost` |
| A named port is one of that container. TCP passes on a connection, and gRPC on `SERVING`, without TLS. | The same | The same |
| A liveness probe, or too many failures of a startup probe, kills the container. | Seen as a failed probe | The same |

These cannot be honored:

| the kubelet | why not | |
| --- | --- | --- |
| `exec` | It runs in the container, through the runtime. | Listed |
| `host` as a name | DNS is down in a cold start. | Listed |
| `readinessGates` | Controllers set them in the API server. | Listed |
| A container without a probe is ready while it runs. | An agent sees only ports. It probes the first, unless another container has a readiness probe: declared ports need not listen, and requiring all could stall a recovery. | In the manual |
| A restart between two probes | No port refuses a connection. | In the manual |
| The address of a static pod | It changes at each boot, so only a host port is known. Without one the probe was sent to the machine's address, where another program could answer. It now always fails. | Listed |

## Options

| question | rejected | chosen |
| --- | --- | --- |
| When does a container start? | At the grant: an image pull or an init container would use up the delay. | When its port first accepts. That is later by the time to listen, and never earlier. |
| Which probes follow redirects? | All: a hand-written probe whose redirect leads to a login page would stop passing. | Those with a key, which the import sets |
| Delays after an agent's restart in standby | Always: a pod with a delay of 2 minutes would leave discovery, and be held as retired. | Skipped if the first round passes. A pod that is within its delay at that moment is listed early. |
| The client | `http.Transport`: it would leave source ports in TIME_WAIT, and count the agent's own delays. | A `RoundTripper` on the connection of [the other probes](probes.md) |

A first version made a sidecar's probe the only one if no other container had any. A sidecar is ready before the others begin, so that was weaker than the TCP probe that it replaced. Both run now.

## Cost

Real, on a loaded 32-core machine (`go test ./internal/manifest/importer/kubernetes -run '^$' -bench Import -benchtime 1x -pods N`), against b72c9077. Each pod's probe is now encoded, so that templates stay comparable.
For 50,000 pods, three alternating runs took 3.6, 2.7 and 3.0 CPU seconds, against 3.1, 3.1 and 2.6. For 400,000, one run took 28.0 against 25.4, and peaked at 232 MiB against 220.
