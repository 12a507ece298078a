package server

import (
	"cmp"
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strconv"

	"lumen.example/lumen.git/client"
	"lumen.example/lumen.git/internal/base/clock"
	"lumen.example/lumen.git/internal/network/httpapi"
	"lumen.example/lumen.git/internal/plan"
	"lumen.example/lumen.git/internal/plan/target"
	"lumen.example/lumen.git/internal/server/dashboard"
	"lumen.example/lumen.git/internal/server/recording"
	"lumen.example/lumen.git/internal/server/timeline"
)

// recordingService serves the dashboard, its timeline and the recording's segments.
type recordingService struct{ *process }

func (s *recordingService) registerHandlers(mux *http.ServeMux) {
	mux.HandleFunc("GET /{$}", dashboard.ServePage)
	mux.Handle("GET /v1/timeline", httpapi.Handler(s.handleGetTimeline))
	mux.Handle("GET /v1/recording", httpapi.Handler(s.handleListSegments))
	mux.HandleFunc("GET /v1/recording/{name}", s.serveSegment)
}

func (s *recordingService) handleGetTimeline(request *http.Request) (any, *client.Error) {
	query := request.URL.Query()
	sampleCount, err := strconv.Atoi(cmp.Or(query.Get("samples"), strconv.Itoa(timeline.MaxSamples)))
	if err != nil || sampleCount < 1 {
		return nil, httpapi.NewError(http.StatusBadRequest, "samples %.40q is not a count above 0", query.Get("samples"))
	}
	hasPower, err := strconv.ParseBool(cmp.Or(query.Get("power"), "true"))
	if err != nil {
		return nil, httpapi.NewError(http.StatusBadRequest, "power %.40q is neither true nor false", query.Get("power"))
	}
	var series *timeline.Series
	var compiled *plan.Plan
	s.withReplica(func(now clock.Instant, replica *Replica) {
		state := replica.Coordinator().State()
		series, compiled = s.recording.CopyTimeline(state, replica.GetLedgerTime(now)), state.Plan()
	})
	if name := query.Get("domain"); name != "" {
		if _, err := target.Parse(compiled, name, target.Domain); err != nil {
			return nil, convertRequestError(err)
		}
	}
	selection := timeline.Selection{SampleCount: sampleCount, Domain: query.Get("domain"), OmitsPower: !hasPower}
	return series.Export(compiled, s.Coordinator.Scheduler.Speed, selection), nil
}

func (s *recordingService) handleListSegments(request *http.Request) (any, *client.Error) {
	var index client.RecordingIndex
	s.withReplica(func(now clock.Instant, replica *Replica) {
		state := replica.Coordinator().State()
		index.Recovery, index.LedgerIndex = uint64(state.RecoveryStart().Index), uint64(state.Index())
		index.ElapsedSeconds = (replica.GetLedgerTime(now) - state.RecoveryStart().Time).Seconds() * float64(s.Coordinator.Scheduler.Speed)
	})
	err := s.recording.Flush(request.Context())
	if err == nil {
		index.Segments, err = recording.ListSegments(s.getRecordingDirectory())
	}
	if err != nil {
		return nil, httpapi.NewError(http.StatusInternalServerError, "list the recording: %v", err)
	}
	return index, nil
}

func (s *recordingService) serveSegment(writer http.ResponseWriter, request *http.Request) {
	segment, isValid := recording.ParseSegmentName(request.PathValue("name"))
	path := filepath.Join(s.getRecordingDirectory(), segment.Name)
	if _, err := os.Stat(path); !isValid || errors.Is(err, fs.ErrNotExist) {
		httpapi.WriteError(writer, httpapi.NewError(http.StatusNotFound, "%.80q names no segment of this node", request.PathValue("name")))
		return
	}
	writer.Header().Set("Content-Type", "application/octet-stream")
	http.ServeFile(writer, request, path)
}
