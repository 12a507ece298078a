package compose_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"lumen.example/lumen.git/internal/manifest/input/inputtest"
)

// mockContainer has the fields of a request to create a container.
type mockContainer struct {
	Labels     map[string]string
	Env        []string
	HostConfig struct {
		PortBindings map[string][]struct{ HostPort string }
	}
	isRunning bool
}

// mockEngine answers the real Compose client. It has every image, and its registry is down.
type mockEngine struct {
	directory  string
	mutex      sync.Mutex
	containers map[string]*mockContainer
}

func startEngine(t *testing.T) *mockEngine {
	t.Helper()
	// conda-forge's build calls its version "dev", so only version 1 can be ruled out.
	version, err := exec.CommandContext(t.Context(), "docker-compose", "version", "--short").Output()
	if err != nil || strings.HasPrefix(string(version), "1.") {
		t.Skip("a current docker-compose is not installed")
	}
	directory, err := os.MkdirTemp("", "engine") // t.TempDir is too long for a socket
	inputtest.CheckErrors(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	e := &mockEngine{directory: directory, containers: map[string]*mockContainer{}}
	e.addProgram(t, "docker", `shift; exec docker-compose "$@"`)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "unix", filepath.Join(directory, "socket"))
	inputtest.CheckErrors(t, err)
	server := &http.Server{Handler: e}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	return e
}

func (e *mockEngine) addProgram(t *testing.T, name, script string) {
	// A child process writes the file: a descriptor inherited by a parallel test's fork would make it busy.
	write := exec.CommandContext(t.Context(), "install", "/dev/stdin", filepath.Join(e.directory, name))
	write.Stdin = strings.NewReader("#!/bin/sh\n" + script + "\n")
	inputtest.CheckErrors(t, write.Run())
}

func (e *mockEngine) runCommand(t *testing.T, arguments []string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), "env", arguments...)
	command.Env = []string{"PATH=" + e.directory + ":" + os.Getenv("PATH"), "HOME=" + e.directory, "DOCKER_HOST=unix://" + e.directory + "/socket"}
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%q: %v\n%s", arguments, err, output)
	}
}

// listRunning returns the running containers by service.
func (e *mockEngine) listRunning() map[string]mockContainer {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	running := map[string]mockContainer{}
	for _, container := range e.containers {
		if container.isRunning {
			running[container.Labels["com.docker.compose.service"]] = *container
		}
	}
	return running
}

func (e *mockEngine) checkRunning(t *testing.T, expected ...string) {
	t.Helper()
	inputtest.CheckEqual(t, expected, slices.Sorted(maps.Keys(e.listRunning())))
}

var enginePathPattern = regexp.MustCompile(`^(?:/v[\d.]+)?/([^/]+)/?([^/]*)/?(.*)`)

func (e *mockEngine) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	writer.Header().Set("Api-Version", "1.48")
	writer.Header().Set("Content-Type", "application/json")
	parts := enginePathPattern.FindStringSubmatch(request.URL.Path)
	var answer any = map[string]any{"Id": "id", "ApiVersion": "1.48"}
	switch kind, name := parts[1], parts[2]; {
	case kind == "containers":
		answer = e.answerContainerRequest(name, parts[3], request)
	case kind == "images" && name == "create":
		writer.WriteHeader(http.StatusInternalServerError)
		answer = map[string]string{"message": "the registry is down"}
	case kind == "networks" && name == "":
		answer = []any{}
	case kind == "networks" && request.Method == http.MethodGet:
		answer = map[string]any{"Id": name, "Name": name}
	}
	_ = json.NewEncoder(writer).Encode(answer)
}

func (e *mockEngine) answerContainerRequest(name, action string, request *http.Request) any {
	switch container := e.containers[name]; {
	case name == "create":
		name, container = request.URL.Query().Get("name"), &mockContainer{}
		e.containers[name] = container
		return map[string]any{"Id": name, "Error": json.NewDecoder(request.Body).Decode(container)}
	case name == "json":
		var filters struct{ Label map[string]bool }
		_ = json.Unmarshal([]byte(request.URL.Query().Get("filters")), &filters)
		listed := []any{}
		for name, container := range e.containers {
			if !slices.ContainsFunc(slices.Collect(maps.Keys(filters.Label)), func(filter string) bool {
				key, value, hasValue := strings.Cut(filter, "=")
				return hasValue && container.Labels[key] != value
			}) {
				state := map[bool]string{true: "running", false: "exited"}[container.isRunning]
				listed = append(listed, map[string]any{"Id": name, "Names": []string{"/" + name}, "Labels": container.Labels, "State": state})
			}
		}
		return listed
	case action == "start" || action == "stop":
		container.isRunning = action == "start"
		return nil
	default:
		return json.RawMessage(fmt.Sprintf(`{"Id": %q, "Name": "/%s", "State": {"Running": %t}, "Config": {}, "HostConfig": {}, "NetworkSettings": {}}`,
			name, name, container.isRunning))
	}
}
