package kubewatch_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"k8s.io/client-go/rest"
	"k8s.io/client-go/util/cert"

	"lumen.example/lumen.git/internal/rehearsal/localcluster"
	"lumen.example/lumen.git/internal/testsupport"
)

const podsPath = "/api/v1/namespaces/shop/pods"

// apiServer is a real kube-apiserver with its etcd. It has no controllers, so the test creates and binds the pods.
type apiServer struct {
	*testRegion
	url          string
	client       *http.Client
	etcd, server localcluster.Process
}

// startShop returns a cluster with the nodes n1 to n3, and the pod of db.shop on n1.
func startShop(t testing.TB) *apiServer {
	testsupport.SkipIfShort(t)
	for _, program := range []string{"kube-apiserver", "etcd"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("%s is not installed; .ci/run shows how to install it", program)
		}
	}
	s := &apiServer{testRegion: newTestRegion(t)}
	t.Cleanup(s.killProcesses)
	certificate, key, err := cert.GenerateSelfSignedCertKey(s.block.GetAddress(10).String(), nil, nil)
	s.requireNoError(err)
	s.writeFile("api.crt", string(certificate))
	s.writeFile("api.key", string(key))
	s.writeFile("tokens.csv", "admin-token,admin,1,system:masters\nsync-token,system:serviceaccount:kube-system:lumen-sync,2\n")
	s.url = "https://" + s.block.GetEndpoint(10, 6443).String()
	s.writeKubeconfig(fmt.Sprintf("server: %q, certificate-authority: api.crt", s.url))
	s.client, err = rest.HTTPClientFor(&rest.Config{BearerToken: "admin-token", TLSClientConfig: rest.TLSClientConfig{CAData: certificate}})
	s.requireNoError(err)

	s.startProcesses("etcd")
	s.installRole()
	s.sendRequest(http.MethodPost, "/api/v1/namespaces", `{"metadata": {"name": "shop", "labels": {"lumen.example/gated": "true"}}}`)
	for _, node := range []string{"n1", "n2", "n3"} {
		s.createNode(node, "site")
	}
	s.createPod("db", 0, "n1", "")
	return s
}

func (s *apiServer) startProcess(format string, arguments ...any) localcluster.Process {
	words := strings.Fields(fmt.Sprintf(format, arguments...))
	executable, err := exec.LookPath(words[0])
	s.requireNoError(err)
	process, err := localcluster.Command{Executable: executable, Arguments: words, WorkingDirectory: s.getPath(""), LogPath: s.getPath(words[0] + ".log")}.Start()
	s.requireNoError(err)
	return process
}

func (s *apiServer) startProcesses(etcdDirectory string) {
	address := s.block.GetAddress(10)
	s.etcd = s.startProcess(`etcd --data-dir %s --listen-client-urls http://%[2]v:2379 --advertise-client-urls http://%[2]v:2379
		--listen-peer-urls http://%[2]v:2380 --initial-advertise-peer-urls http://%[2]v:2380 --initial-cluster default=http://%[2]v:2380`, etcdDirectory, address)
	s.server = s.startProcess(`kube-apiserver --etcd-servers http://%v:2379 --bind-address %[1]v --advertise-address %[1]v --endpoint-reconciler-type none
		--service-cluster-ip-range 10.96.0.0/24 --tls-cert-file api.crt --tls-private-key-file api.key --token-auth-file tokens.csv --authorization-mode RBAC
		--service-account-key-file api.key --service-account-signing-key-file api.key --service-account-issuer https://kubernetes.invalid
		--disable-admission-plugins ServiceAccount`, address)
	testsupport.WaitUntil(s.t, testTimeout, func() bool {
		if _, hasExited := s.server.Reap(syscall.WNOHANG); hasExited {
			s.t.Fatalf("kube-apiserver has exited:\n%s", s.readFile("kube-apiserver.log"))
		}
		_, err := s.tryRequest(http.MethodGet, "/readyz", "")
		return err == nil
	})
}

func (s *apiServer) killProcesses() {
	s.server.Stop(syscall.SIGKILL)
	s.etcd.Stop(syscall.SIGKILL)
}

func (s *apiServer) tryRequest(method, path, body string) (string, error) {
	request, err := http.NewRequestWithContext(s.t.Context(), method, s.url+path, strings.NewReader(body))
	s.requireNoError(err)
	request.Header.Set("Content-Type", "application/yaml")
	response, err := s.client.Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	if response.StatusCode >= http.StatusMultipleChoices {
		return "", fmt.Errorf("%s %s: %s", method, path, reply)
	}
	return string(reply), err
}

func (s *apiServer) sendRequest(method, path, body string) string {
	s.t.Helper()
	reply, err := s.tryRequest(method, path, body)
	s.requireNoError(err)
	return reply
}

// installRole gives the sync's token the shipped permissions, and no others.
func (s *apiServer) installRole() {
	shipped, err := os.ReadFile("../../../../deploy/kubernetes/lumen-sync.yaml")
	s.requireNoError(err)
	const system, rbac = "/api/v1/namespaces/kube-system/", "/apis/rbac.authorization.k8s.io/v1/"
	paths := []string{system + "serviceaccounts", system + "secrets", rbac + "clusterroles", rbac + "clusterrolebindings"}
	for index, document := range strings.Split(string(shipped), "\n---\n") {
		s.sendRequest(http.MethodPost, paths[index]+"?fieldValidation=Strict", document)
	}
}

func (s *apiServer) createNode(name, zone string) {
	s.sendRequest(http.MethodPost, "/api/v1/nodes", formatNode(name, s.getMachineAddress(name), zone))
}

func (s *apiServer) createPod(workload string, number int, node, annotations string) {
	s.sendRequest(http.MethodPost, podsPath, formatPod(workload, number, node, annotations, ""))
}

func (s *apiServer) deletePod(workload string, number int) {
	s.sendRequest(http.MethodDelete, fmt.Sprintf("%s/%s-%d", podsPath, workload, number), "")
}

// moveDatabase replaces the pod of db with the given number by the next one, as a ReplicaSet and the scheduler would.
func (s *apiServer) moveDatabase(number int, node string) {
	s.createPod("db", number+1, "", "")
	s.deletePod("db", number)
	s.sendRequest(http.MethodPost, fmt.Sprintf("%s/db-%d/binding", podsPath, number+1), fmt.Sprintf(`{"metadata": {"name": "db-%d"}, "target": {"name": %q}}`, number+1, node))
}

// startLumen imports what the API server has now.
func (s *apiServer) startLumen(baseServices string) {
	s.writeBase("domains: [{name: site, budget_watts: 1000}]\nservices: " + baseServices)
	s.writeFile("nodes.json", s.sendRequest(http.MethodGet, "/api/v1/nodes", ""))
	s.writeFile("pods.json", s.sendRequest(http.MethodGet, podsPath, ""))
	s.startCluster()
}
