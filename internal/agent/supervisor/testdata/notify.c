// The service of BenchmarkLaunch. It sends READY=1 and waits, or exits if NOTIFY_SOCKET is not set.
#include <stddef.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

int main(void) {
	const char *name = getenv("NOTIFY_SOCKET");
	if (!name) return 0;
	struct sockaddr_un address = {.sun_family = AF_UNIX};
	strncpy(address.sun_path + 1, name + 1, sizeof address.sun_path - 2); // an abstract name
	socklen_t length = offsetof(struct sockaddr_un, sun_path) + strlen(name);
	if (sendto(socket(AF_UNIX, SOCK_DGRAM, 0), "READY=1", 7, 0, (struct sockaddr *)&address, length) < 0) return 1;
	for (;;) pause();
}
