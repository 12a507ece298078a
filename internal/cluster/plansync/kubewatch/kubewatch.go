// Package kubewatch is the plansync.Source of a Kubernetes cluster. It is the only package that imports client-go, and
// only cmd/lumen links it.
package kubewatch

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"k8s.io/apimachinery/pkg/apis/meta/internalversion/scheme"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/util/wait"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/tools/cache"
	"k8s.io/client-go/tools/clientcmd"
	"k8s.io/klog/v2"
	"k8s.io/utils/clock"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/cluster/plansync"
	"lumen.example/lumen.git/internal/manifest"
	"lumen.example/lumen.git/internal/manifest/importer/kubernetes"
)

const (
	// probeTimeout bounds the read that shows the API server and its etcd to be alive.
	probeTimeout = 10 * time.Second
	// relistResetTime is the time after which relistBackoff starts again.
	relistResetTime = 2 * time.Minute
)

var relistBackoff = wait.Backoff{Duration: 250 * time.Millisecond, Factor: 1.5, Jitter: 0.5, Steps: 100, Cap: 20 * time.Second}

type watcher struct {
	namespaces *resourceClient
	changed    chan struct{}

	mutex       sync.Mutex // guards the fields below, and those of the stores
	cluster     *kubernetes.Cluster
	stores      []*store
	changeCount int
}

// Start watches the cluster until ctx ends. It fails only for invalid options, and makes no request itself.
func Start(ctx context.Context, options kubernetes.WatchOptions, logger *slog.Logger) (plansync.Source, error) {
	if _, err := labels.Parse(options.NamespaceSelector); err != nil {
		return nil, fmt.Errorf("invalid namespace selector %q: %w", options.NamespaceSelector, err)
	}
	restClient, err := newRESTClient(options.KubeconfigPath)
	if err != nil {
		return nil, fmt.Errorf("read kubeconfig %s: %w", options.KubeconfigPath, err)
	}
	klog.SetSlogLogger(logger)
	w := &watcher{
		namespaces: &resourceClient{restClient, options.Options, kubernetes.KindNamespace, options.NamespaceSelector},
		changed:    make(chan struct{}, 1), cluster: kubernetes.NewCluster(),
	}
	resources := []*resourceClient{w.namespaces}
	for _, kind := range []kubernetes.Kind{kubernetes.KindNode, kubernetes.KindVolume, kubernetes.KindPod} {
		resources = append(resources, &resourceClient{restClient, options.Options, kind, ""})
	}
	w.stores = column.Map(resources, func(resource *resourceClient) *store {
		return &store{watcher: w, resource: resource, failure: errNotListed}
	})
	for _, s := range w.stores {
		go s.followResource(ctx, logger)
	}
	return w, nil
}

// newRESTClient uses only the file, and never the environment or the service account of a pod.
func newRESTClient(kubeconfigPath string) (*rest.RESTClient, error) {
	kubeconfig, err := (&clientcmd.ClientConfigLoadingRules{ExplicitPath: kubeconfigPath}).Load()
	if err != nil {
		return nil, err
	}
	config, err := clientcmd.NewDefaultClientConfig(*kubeconfig, &clientcmd.ConfigOverrides{}).ClientConfig()
	if err != nil {
		return nil, err
	}
	// Each resource has one request at a time. The default of 5 a second would make a list of 2.1 million pods take 14 minutes.
	config.QPS, config.NegotiatedSerializer = -1, scheme.Codecs.WithoutConversion()
	return rest.UnversionedRESTClientFor(rest.AddUserAgent(config, "sync"))
}

// followResource uses a new reflector after each failure. One that resumed from its resource version would wait forever,
// without an error, once etcd has been restored from a backup.
func (s *store) followResource(ctx context.Context, logger *slog.Logger) {
	listWatch := cache.ToListWatcherWithWatchListSemantics(&cache.ListWatch{ListWithContextFunc: s.resource.listPage, WatchFuncWithContext: s.resource.startWatch}, s.resource)
	options := cache.ReflectorOptions{Name: "lumen sync", TypeDescription: string(s.resource.kind)}
	_ = relistBackoff.DelayWithReset(clock.RealClock{}, relistResetTime).Until(ctx, true, true, func(ctx context.Context) (isDone bool, _ error) { // it fails when ctx ends
		err := cache.NewReflectorWithOptions(listWatch, nil, s, options).ListAndWatchWithContext(ctx)
		if s.setFailure(cmp.Or(err, errNotListed)) && err != nil && ctx.Err() == nil {
			logger.Warn("Kubernetes is not watched", "kind", s.resource.kind, "error", err)
		}
		return false, nil
	})
}

// Import implements plansync.Source. A watch stays open and silent while the API server hangs or has lost its etcd.
func (w *watcher) Import(ctx context.Context, previous *manifest.Manifest) (*manifest.Import, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if _, err := w.namespaces.listPage(ctx, metav1.ListOptions{Limit: 1}); err != nil {
		return nil, fmt.Errorf("read Kubernetes: %w", err)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if err := w.checkStores(); err != nil {
		return nil, err
	}
	return w.cluster.Import(previous)
}

func (w *watcher) checkStores() error {
	for _, s := range w.stores {
		if s.failure != nil {
			return fmt.Errorf("watch the objects of kind %s: %w", s.resource.kind, s.failure)
		}
	}
	return nil
}

// Changed implements plansync.Source.
func (w *watcher) Changed() <-chan struct{} { return w.changed }

// CountChanges implements plansync.Source.
func (w *watcher) CountChanges() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.changeCount
}

func (w *watcher) signalChange() {
	if w.checkStores() == nil {
		select {
		case w.changed <- struct{}{}:
		default:
		}
	}
}
