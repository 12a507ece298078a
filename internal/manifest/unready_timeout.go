package manifest

import (
	"time"

	"lumen.example/lumen.git/internal/manifest/input"
)

// statelessUnreadyTimeout is the default unready_timeout with replace: always.
const statelessUnreadyTimeout = time.Minute

// canRestart reports whether Lumen can stop a running instance of the service.
func (s *Service) canRestart() bool {
	return s.Type == TypeDaemon || s.Type == TypeExternal && (len(s.Launch.StopCommand) > 0 || len(s.Launch.Command) == 0)
}

// getDefaultUnreadyTimeout is 0 for a service with state, whose failing probe may mean a long recovery.
func (s *Service) getDefaultUnreadyTimeout() time.Duration {
	if s.Replace == ReplaceAlways && s.canRestart() && (s.Type != TypeExternal || len(s.Launch.Command) > 0) {
		return statelessUnreadyTimeout
	}
	return 0
}

// readUnreadyTimeouts needs the final replace policies. records is indexed by service ID.
func (l *loader) readUnreadyTimeouts(records []input.Record) {
	for id, record := range records {
		readUnreadyTimeout(&l.manifest.Services[id], record.Get("unready_timeout"))
	}
}

// readUnreadyTimeout keeps a timeout that an import has set, unless the operator's overrides rule it out.
func readUnreadyTimeout(service *Service, value input.Value) {
	switch {
	case value.IsSet():
		service.UnreadyTimeout = value.ParseDuration(0)
		if service.UnreadyTimeout > 0 && !service.canRestart() {
			value.Reportf("service %.80q cannot have unready_timeout: Lumen can restart only a daemon, or an external service with a stop_command", service.Name)
		}
	case service.UnreadyTimeout == 0 || !service.canRestart():
		service.UnreadyTimeout = service.getDefaultUnreadyTimeout()
	}
}
