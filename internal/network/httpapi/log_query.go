package httpapi

import (
	"cmp"
	"net/http"
	"strconv"

	"lumen.example/lumen.git/client"
)

// ParseLogQuery is the inverse of client.LogQuery.Encode. The default is the last 100 lines.
func ParseLogQuery(request *http.Request) (client.LogQuery, *client.Error) {
	values := request.URL.Query()
	if values.Has("offset") {
		offset, err := strconv.ParseInt(values.Get("offset"), 10, 64)
		if err != nil {
			return client.LogQuery{}, NewError(http.StatusBadRequest, "offset %q is not an integer", values.Get("offset"))
		}
		return client.LogQuery{Offset: &offset}, nil
	}
	tailLines, err := strconv.Atoi(cmp.Or(values.Get("tail"), "100"))
	if err != nil || tailLines < 0 {
		return client.LogQuery{}, NewError(http.StatusBadRequest, "tail %q is not a count of lines", values.Get("tail"))
	}
	return client.LogQuery{TailLines: tailLines}, nil
}
