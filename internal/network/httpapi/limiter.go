package httpapi

import (
	"net/http"
	"strings"
	"sync"

	"golang.org/x/time/rate"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/network/pki"
	"lumen.example/lumen.git/internal/network/transport"
)

// A requestClass has limits of its own, so that a script which exhausts one class leaves its user the others.
type requestClass struct {
	name                             string
	maxRate, maxBurst, maxInProgress int
}

// Rates are per second. An open dashboard makes 2 reads a second.
const (
	maxReadRate  = 500
	maxReadBurst = 2000
	// At maxChangeRate the ledger recognizes a repeated request for over 3 minutes.
	maxChangeRate  = 50
	maxChangeBurst = 500

	maxRequestsInProgress = 256
	// A control may visit every instance under the lock for which grants wait.
	maxChangesInProgress = 8
	// A costly request copies the ledger, holds a whole plan or calls every agent.
	maxCostlyRequestsInProgress = 4
)

var (
	healthClass = requestClass{"health checks", maxReadRate, maxReadBurst, maxRequestsInProgress}
	readClass   = requestClass{"reads", maxReadRate, maxReadBurst, maxRequestsInProgress}
	changeClass = requestClass{"changes", maxChangeRate, maxChangeBurst, maxChangesInProgress}
	costlyClass = requestClass{"plan and doctor requests", maxChangeRate, maxChangeBurst, maxCostlyRequestsInProgress}
)

func classifyRequest(request *http.Request) *requestClass {
	switch path := request.URL.Path; {
	case path == "/v1/plans" || path == "/v1/doctor" || path == "/v1/node-files":
		return &costlyClass
	case !isRead(request):
		return &changeClass
	case strings.HasPrefix(path, "/-/") || path == "/v1/status" && request.URL.RawQuery == "progress=false": // by which a client finds the leader
		return &healthClass
	default:
		return &readClass
	}
}

type usageKey struct {
	user  pki.Identity
	class *requestClass
}

type usage struct {
	tokens          *rate.Limiter
	inProgressCount int
}

// userLimiter keeps a usage for each user that has called. Only the CA creates users.
type userLimiter struct {
	mutex  sync.Mutex
	usages map[usageKey]*usage
}

// LimitUsers answers 429 to a user who exceeds the limits of a request class. Hosts pace their own calls.
func LimitUsers(next http.Handler) http.Handler {
	limiter := &userLimiter{usages: map[usageKey]*usage{}}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if caller, _ := transport.GetRequestIdentity(request); caller.IsUser() {
			key := usageKey{caller, classifyRequest(request)}
			if failure := limiter.beginRequest(key); failure != nil {
				writer.Header().Set("Retry-After", "1")
				writeResponse(writer, nil, failure)
				return
			}
			defer limiter.endRequest(key)
		}
		next.ServeHTTP(writer, request)
	})
}

func (l *userLimiter) beginRequest(key usageKey) *client.Error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	current, class := l.usages[key], key.class
	if current == nil {
		current = &usage{tokens: rate.NewLimiter(rate.Limit(class.maxRate), class.maxBurst)}
		l.usages[key] = current
	}
	switch {
	case current.inProgressCount == class.maxInProgress:
		return NewError(http.StatusTooManyRequests, "user %q has %d %s in progress, which is the limit", key.user.Name, class.maxInProgress, class.name)
	case !current.tokens.Allow():
		return NewError(http.StatusTooManyRequests, "user %q exceeds the limit of %d %s a second", key.user.Name, class.maxRate, class.name)
	}
	current.inProgressCount++
	return nil
}

func (l *userLimiter) endRequest(key usageKey) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.usages[key].inProgressCount--
}
