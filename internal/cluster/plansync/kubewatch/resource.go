package kubewatch

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/apis/meta/internalversion"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/rest"

	"lumen.example/lumen.git/internal/manifest/importer/kubernetes"
	"lumen.example/lumen.git/internal/manifest/input"
)

// A working API server ends each watch after watchDuration, and the reflector resumes it. Nothing else tells a quiet watch from one that hangs.
const watchDuration, maxWatchSilence = 30 * time.Second, 40 * time.Second

// resourceClient lists and watches one kind. It reduces each object as it arrives, because a reflector holds a whole
// list at once. The dynamic client would first build a map of all fields (journal/plan-sync.md).
type resourceClient struct {
	client        *rest.RESTClient
	options       kubernetes.Options
	kind          kubernetes.Kind
	labelSelector string
}

// itemObject is an immutable runtime.Object with just the metadata that a reflector reads.
type itemObject struct {
	item            kubernetes.Item
	resourceVersion string
}

func (o *itemObject) GetObjectKind() schema.ObjectKind { return schema.EmptyObjectKind }
func (o *itemObject) DeepCopyObject() runtime.Object   { return o }

func (o *itemObject) GetObjectMeta() metav1.Object {
	return &metav1.ObjectMeta{ResourceVersion: o.resourceVersion}
}

func getItem(object any) kubernetes.Item { return object.(*itemObject).item }

func (r *resourceClient) reduceObject(object *kubernetes.Object) runtime.Object {
	object.Kind = r.kind // the items of a list have none
	return &itemObject{r.options.ConvertObject(object, input.Position{}), object.Metadata.ResourceVersion}
}

func (r *resourceClient) openStream(ctx context.Context, options metav1.ListOptions) (io.ReadCloser, error) {
	options.LabelSelector = r.labelSelector
	return r.client.Get().AbsPath("/api/v1", strings.ToLower(string(r.kind))+"s").
		SpecificallyVersionedParams(&options, metav1.ParameterCodec, metav1.SchemeGroupVersion).Stream(ctx)
}

// IsWatchListSemanticsUnSupported makes a reflector use listPage, which works with every version of etcd.
func (r *resourceClient) IsWatchListSemanticsUnSupported() bool { return true }

// listPage makes a consistent read. A reflector would accept any cached state, and the whole list as one page.
func (r *resourceClient) listPage(ctx context.Context, options metav1.ListOptions) (runtime.Object, error) {
	options.ResourceVersion = ""
	stream, err := r.openStream(ctx, options)
	if err != nil {
		// If it recognized an expired continue token, the pager would request all objects in one response.
		return nil, errors.New(err.Error())
	}
	defer stream.Close()
	var page struct {
		Metadata metav1.ListMeta
		Items    []kubernetes.Object
	}
	if err := json.NewDecoder(stream).Decode(&page); err != nil {
		return nil, err
	}
	list := &internalversion.List{ListMeta: page.Metadata}
	for index := range page.Items {
		list.Items = append(list.Items, r.reduceObject(&page.Items[index]))
	}
	return list, nil
}

func (r *resourceClient) startWatch(ctx context.Context, options metav1.ListOptions) (watch.Interface, error) {
	options.Watch, options.TimeoutSeconds = true, new(int64(watchDuration.Seconds()))
	ctx, cancel := context.WithCancel(ctx)
	silenceTimer := time.AfterFunc(maxWatchSilence, cancel)
	stream, err := r.openStream(ctx, options)
	if err != nil {
		cancel()
		return nil, errors.New(err.Error()) // a reflector would retry a refused connection by itself; see followResource
	}
	return watch.NewStreamWatcher(&eventDecoder{r, stream, json.NewDecoder(stream), silenceTimer, cancel},
		apierrors.NewClientErrorReporter(http.StatusInternalServerError, http.MethodGet, "ClientWatchDecoding")), nil
}

// eventDecoder implements watch.Decoder.
type eventDecoder struct {
	resource *resourceClient
	stream   io.Closer
	decoder  *json.Decoder
	// silenceTimer calls cancel, which ends the request.
	silenceTimer *time.Timer
	cancel       context.CancelFunc
}

func (d *eventDecoder) Close() {
	d.cancel()
	d.stream.Close()
}

func (d *eventDecoder) Decode() (watch.EventType, runtime.Object, error) {
	var event struct {
		Type   watch.EventType
		Object json.RawMessage
	}
	d.silenceTimer.Reset(maxWatchSilence)
	err := d.decoder.Decode(&event)
	if !d.silenceTimer.Stop() {
		err = fmt.Errorf("the API server has neither sent an event nor ended the watch for %v", maxWatchSilence)
	}
	if err != nil {
		return "", nil, err
	}
	if event.Type == watch.Error {
		status := &metav1.Status{}
		return event.Type, status, json.Unmarshal(event.Object, status)
	}
	var object kubernetes.Object
	err = json.Unmarshal(event.Object, &object)
	return event.Type, d.resource.reduceObject(&object), err
}
