package kubewatch_test

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"path"
	"strconv"
	"sync/atomic"
	"testing"

	"lumen.example/lumen.git/internal/cluster/plansync/kubewatch"
	"lumen.example/lumen.git/internal/manifest/importer/kubernetes"
	"lumen.example/lumen.git/internal/testsupport"
)

func TestExpiredContinueTokenRestartsTheList(t *testing.T) {
	const nodeCount = 501
	var hasExpired atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		first, _ := strconv.Atoi(request.FormValue("continue"))
		limit, _ := strconv.Atoi(request.FormValue("limit"))
		writer.Header().Set("Content-Type", "application/json")
		switch {
		case request.FormValue("watch") != "":
			_ = http.NewResponseController(writer).Flush()
			<-request.Context().Done()
		case path.Base(request.URL.Path) != "nodes":
			writeList(writer, "", 0, 0, 0, nil)
		case first > 0 && !hasExpired.Swap(true):
			writer.WriteHeader(http.StatusGone)
			fmt.Fprint(writer, `{"kind": "Status", "apiVersion": "v1", "status": "Failure", "reason": "Expired", "code": 410}`)
		default:
			writeList(writer, "Node", first, limit, nodeCount, func(id int) string { return formatNode(fmt.Sprint("n", id), "10.0.0.1", "site") })
		}
	}))
	t.Cleanup(server.Close)
	r := newTestRegion(t)
	r.writeKubeconfig(fmt.Sprintf("server: %q", server.URL))
	source, err := kubewatch.Start(t.Context(), kubernetes.WatchOptions{KubeconfigPath: r.getPath("kubeconfig")}, slog.New(slog.DiscardHandler))
	r.requireNoError(err)
	testsupport.WaitUntil(t, testTimeout, func() bool { return len(source.Changed()) > 0 })
	imported, err := source.Import(t.Context(), nil)
	r.requireNoError(err)
	if len(imported.Machines) != nodeCount || !hasExpired.Load() {
		t.Errorf("machine count = %d and hasExpired = %t, expected %d and true", len(imported.Machines), hasExpired.Load(), nodeCount)
	}
}
