package kubewatch

import (
	"errors"

	"lumen.example/lumen.git/internal/base/column"
	"lumen.example/lumen.git/internal/manifest/importer/kubernetes"
)

var errNotListed = errors.New("their list is not complete yet")

// store is the cache.ReflectorStore of one resource. It passes each *itemObject to the watcher's cluster.
type store struct {
	*watcher
	resource *resourceClient
	// failure is nil from the end of a list to the end of its watch.
	failure   error
	wasListed bool
}

func (s *store) setFailure(err error) (isNew bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isNew = s.failure == nil || s.failure.Error() != err.Error()
	s.failure = err
	return isNew
}

func (s *store) changeItem(change func(kubernetes.Kind, kubernetes.Item) bool, object any) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if change(s.resource.kind, getItem(object)) {
		s.changeCount++
		s.signalChange()
	}
	return nil
}

func (s *store) Add(object any) error    { return s.changeItem(s.cluster.PutItem, object) }
func (s *store) Update(object any) error { return s.changeItem(s.cluster.PutItem, object) }
func (s *store) Delete(object any) error { return s.changeItem(s.cluster.DeleteItem, object) }
func (s *store) Resync() error           { return nil }

func (s *store) Replace(objects []any, _ string) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	changeCount := s.cluster.ReplaceItems(s.resource.kind, column.Map(objects, getItem))
	if s.wasListed {
		s.changeCount += changeCount
	}
	s.failure, s.wasListed = nil, true
	s.signalChange()
	return nil
}
