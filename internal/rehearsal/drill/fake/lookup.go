package fake

import (
	"syscall"

	"lumen.example/lumen.git/internal/base/region"
	"lumen.example/lumen.git/internal/rehearsal/drill/ipc"
)

const notFoundLine = "HTTP/1.0 404 "

// lookUpDependencies asks the agent for each dependency until it answers, and records every request.
// It returns false if the drill ends first.
func lookUpDependencies(attempt *Attempt, command Command) bool {
	for _, dependency := range command.Dependencies {
		for !attempt.lookUp(dependency, "") {
			if !attempt.SleepUntil(ipc.ReadClock() + retryInterval) {
				return false
			}
		}
	}
	return true
}

// sendDueLookups sends each of Lookups whose bit is in mask, once and without waiting for the service.
func (a *Attempt) sendDueLookups(mask uint64) {
	for index, dependency := range a.Lookups {
		if mask>>(index%64)&1 != 0 {
			a.lookUp(dependency, "&wait=0s")
		}
	}
}

// lookUp sends and records one request, and reports whether its answer is final.
func (a *Attempt) lookUp(dependency Dependency, parameters string) bool {
	header := ipc.Header{Kind: ipc.KindLookup, State: region.InstanceState{Grant: a.Grant}, Service: dependency.Service, SendTime: ipc.ReadClock()}
	// 8 instances with the longest machine names fit ipc.MaxPayloadBytes.
	response := a.SendRequest([]byte("GET /v1/services/" + dependency.Name + "?limit=8" + parameters + " HTTP/1.0\r\n\r\n"))
	body := extractAnswer(response)
	a.Pipe.Send(header, body)
	// After a plan change the name may be undeclared.
	return len(body) > 0 || len(response) > len(notFoundLine) && string(response[:len(notFoundLine)]) == notFoundLine
}

// sendRequest appends the response to buffer. It returns nil after any error.
func sendRequest(agent syscall.Sockaddr, request, buffer []byte) []byte {
	socket, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM, 0)
	if err != nil {
		return nil
	}
	defer syscall.Close(socket)
	if syscall.Connect(socket, agent) != nil {
		return nil
	}
	if count, _ := syscall.Write(socket, request); count != len(request) {
		return nil
	}
	response, err := readAll(socket, buffer)
	if err != nil {
		return nil
	}
	return response
}

// extractAnswer returns the body of a response with status 200, or nil.
func extractAnswer(response []byte) []byte {
	const statusLine, headerEnd = "HTTP/1.0 200 ", "\r\n\r\n"
	if len(response) < len(statusLine) || string(response[:len(statusLine)]) != statusLine {
		return nil
	}
	for end := len(statusLine); end <= len(response); end++ {
		if string(response[end-len(headerEnd):end]) == headerEnd {
			return response[end:]
		}
	}
	return nil
}
