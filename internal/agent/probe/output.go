package probe

import "io"

const maxOutputBytes = 1 << 10

// OutputError is a failed probe, with what the instance said about it.
type OutputError struct {
	Cause  error
	Output string
}

// Error omits Output, which is for the operator and not for the agent's log.
func (e *OutputError) Error() string { return e.Cause.Error() }

// Unwrap returns the failure without the output.
func (e *OutputError) Unwrap() error { return e.Cause }

// ReadOutput returns the first 1 KiB of reader, or what precedes an error.
func ReadOutput(reader io.Reader) string {
	output, _ := io.ReadAll(io.LimitReader(reader, maxOutputBytes))
	return string(output)
}
