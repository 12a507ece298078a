// Package metrics serves the monitoring routes of ledger nodes and agents. Values are read from the
// process's state at each scrape, so nothing is counted twice and an idle process holds no registry.
package metrics

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/version"
	"lumen.example/lumen.git/internal/network/httpapi"
)

// RegisterHandlers adds the monitoring routes. checkReadiness returns nil while the process does its job.
func RegisterHandlers(mux *http.ServeMux, collect func(*Scrape), checkReadiness func() error) {
	type verdict struct {
		Status string `json:"status"`
	}
	mux.Handle("GET /-/healthy", httpapi.Handler(func(*http.Request) (any, *client.Error) { return verdict{"healthy"}, nil }))
	mux.Handle("GET /-/ready", httpapi.Handler(func(*http.Request) (any, *client.Error) {
		if err := checkReadiness(); err != nil {
			return nil, httpapi.NewError(http.StatusServiceUnavailable, "%v", err)
		}
		return verdict{"ready"}, nil
	}))
	mux.HandleFunc("GET /metrics", func(writer http.ResponseWriter, request *http.Request) {
		scrape, registry := &Scrape{}, prometheus.NewRegistry()
		scrape.AddGauge("lumen_build_info", "The version of the binary.", 1, "version", version.Get())
		collect(scrape)
		registry.MustRegister(scrape, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
		promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(writer, request)
	})
}

// Scrape holds the samples of one request.
type Scrape struct{ samples []prometheus.Metric }

// AddGauge adds a sample. labels alternates names and values.
func (s *Scrape) AddGauge(name, help string, value float64, labels ...string) {
	s.addSample(prometheus.GaugeValue, name, help, value, labels)
}

// AddCounter is AddGauge for a value that only rises while the process runs.
func (s *Scrape) AddCounter(name, help string, value uint64, labels ...string) {
	s.addSample(prometheus.CounterValue, name, help, float64(value), labels)
}

// AddCondition is AddGauge with the value 1 or 0.
func (s *Scrape) AddCondition(name, help string, holds bool, labels ...string) {
	value := 0.0
	if holds {
		value = 1
	}
	s.AddGauge(name, help, value, labels...)
}

// AddCounts adds a gauge with one sample for each value of a label.
func (s *Scrape) AddCounts(name, help, label string, counts map[string]int) {
	for value, count := range counts {
		s.AddGauge(name, help, float64(count), label, value)
	}
}

func (s *Scrape) addSample(valueType prometheus.ValueType, name, help string, value float64, labels []string) {
	constantLabels := prometheus.Labels{}
	for i := 0; i < len(labels); i += 2 {
		constantLabels[labels[i]] = labels[i+1]
	}
	s.samples = append(s.samples, prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, constantLabels), valueType, value))
}

// Describe implements prometheus.Collector, for an unchecked collector.
func (s *Scrape) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (s *Scrape) Collect(samples chan<- prometheus.Metric) {
	for _, sample := range s.samples {
		samples <- sample
	}
}
