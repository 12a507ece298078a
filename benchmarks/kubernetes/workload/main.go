// Command workload is each program of the application that power-cut.sh runs. It initializes, exits if a
// dependency is missing, and otherwise serves. Without arguments it is a pod's sandbox.
//
// Usage: [PORT=8080] workload NAME [DEPENDENCY...]
package main

import (
	"cmp"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"time"
)

const (
	// sharedDirectory has the event log, and the addresses of the pods in place of a cluster's DNS.
	sharedDirectory = "/shared"
	startDuration   = 2 * time.Second
	port            = "8080"
)

func main() {
	for len(os.Args) == 1 {
		time.Sleep(time.Hour)
	}
	name := os.Args[1]
	recordEvent(name, "start")
	time.Sleep(startDuration)
	for _, dependency := range os.Args[2:] {
		if !isServing(dependency) {
			recordEvent(name, "exit")
			log.Fatalf("dependency %s is missing", dependency)
		}
	}
	checkError(os.WriteFile(filepath.Join(sharedDirectory, name+"@"+os.Getenv("POD")), []byte(os.Getenv("POD_IP")), 0o644))
	recordEvent(name, "ready") // ahead of the listener, so that no dependent's start precedes it in the log
	checkError(http.ListenAndServe(":"+cmp.Or(os.Getenv("PORT"), port), http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, name) })))
}

func isServing(name string) bool {
	paths, _ := filepath.Glob(filepath.Join(sharedDirectory, name+"@*")) // the pattern is valid
	return slices.ContainsFunc(paths, func(path string) bool {
		address, _ := os.ReadFile(path) // the request then fails
		response, err := (&http.Client{Timeout: time.Second}).Get("http://" + net.JoinHostPort(string(address), port))
		if err != nil {
			return false
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		return string(body) == name // after a reboot the address may be another pod's
	})
}

func recordEvent(name, kind string) {
	file, err := os.OpenFile(filepath.Join(sharedDirectory, "events"), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	checkError(err)
	_, err = fmt.Fprintf(file, "%.3f %s %s %s\n", float64(time.Now().UnixMilli())/1000, kind, name, os.Getenv("POD"))
	checkError(err)
	checkError(file.Close())
}

func checkError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
