// The processes of run.py.
// programs instance                  announces readiness, and answers HTTP if it has a port
// programs bare KIND ADDRESS COUNT   performs the system calls of COUNT probes every 5 s, and nothing else
#include <arpa/inet.h>
#include <stddef.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

enum { first_port = 10000, probe_interval_seconds = 5 };

static struct sockaddr_in build_endpoint(const char *address, int port) {
	return (struct sockaddr_in){.sin_family = AF_INET, .sin_port = htons(port), .sin_addr.s_addr = inet_addr(address)};
}

static int run_instance(void) {
	const char *notify_name = getenv("NOTIFY_SOCKET"), *port = getenv("LUMEN_PORT");
	if (notify_name) {
		struct sockaddr_un address = {.sun_family = AF_UNIX};
		strncpy(address.sun_path + 1, notify_name + 1, sizeof address.sun_path - 2);
		sendto(socket(AF_UNIX, SOCK_DGRAM, 0), "READY=1", 7, 0, (void *)&address, offsetof(struct sockaddr_un, sun_path) + strlen(notify_name));
	}
	if (!port || !atoi(port)) return pause();
	struct sockaddr_in endpoint = build_endpoint(getenv("LUMEN_ADDRESS"), atoi(port));
	int listener = socket(AF_INET, SOCK_STREAM, 0);
	if (bind(listener, (void *)&endpoint, sizeof endpoint) || listen(listener, 16)) return 1;
	for (char request[1024];;) {
		static const char response[] = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\nConnection: close\r\n\r\nok";
		int connection = accept(listener, NULL, NULL);
		if (read(connection, request, sizeof request) > 0) send(connection, response, sizeof response - 1, MSG_NOSIGNAL);
		close(connection);
	}
}

static int run_bare_probes(int is_http, const char *address, int probe_count) {
	static const char request[] = "GET /ready HTTP/1.1\r\nHost: instance\r\nConnection: close\r\n\r\n";
	for (int connections[probe_count];; sleep(probe_interval_seconds)) {
		for (int index = 0; index < probe_count; index++) {
			struct sockaddr_in endpoint = build_endpoint(address, first_port + index);
			connections[index] = socket(AF_INET, SOCK_STREAM, 0);
			if (connect(connections[index], (void *)&endpoint, sizeof endpoint)) return 1;
			if (is_http) send(connections[index], request, sizeof request - 1, MSG_NOSIGNAL);
		}
		for (int index = 0; index < probe_count; index++) {
			char response[1024];
			if (is_http && read(connections[index], response, sizeof response) <= 0) return 1;
			close(connections[index]);
		}
	}
}

int main(int argument_count, char **arguments) {
	return argument_count == 5 ? run_bare_probes(!strcmp(arguments[2], "http"), arguments[3], atoi(arguments[4])) : run_instance();
}
