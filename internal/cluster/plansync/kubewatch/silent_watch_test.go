package kubewatch

import (
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"testing/synctest"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/rest"
)

// hungTransport answers each request with a body that has no byte and no end.
type hungTransport struct{}

func (hungTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	reader, writer := io.Pipe()
	go func() {
		<-request.Context().Done()
		writer.CloseWithError(request.Context().Err())
	}()
	return &http.Response{StatusCode: http.StatusOK, Body: reader}, nil
}

func TestSilentWatchFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, err := rest.NewRESTClient(&url.URL{Scheme: "http", Host: "api.invalid"}, "", rest.ClientContentConfig{}, nil, &http.Client{Transport: hungTransport{}})
		if err != nil {
			t.Fatal(err)
		}
		watcher, err := (&resourceClient{client: client}).startWatch(t.Context(), metav1.ListOptions{})
		if err != nil {
			t.Fatal(err)
		}
		defer watcher.Stop()
		if event := <-watcher.ResultChan(); event.Type != watch.Error || !strings.Contains(apierrors.FromObject(event.Object).Error(), "neither sent an event") {
			t.Errorf("event = %+v, expected an error that names the silence", event)
		}
	})
}
