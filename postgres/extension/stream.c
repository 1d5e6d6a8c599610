/*
 * Go cannot run safely inside a backend. Its threads would take PostgreSQL's signals, and if it ran out of memory the server would restart
 * all sessions. So each backend has a child process, the reader, which ends when the backend does.
 *
 * Each scan has a socket of its own, whose other end the backend passes to the reader. A scan that is not read holds up only itself, and
 * closing the socket cancels its request. postgres/reader/wire.go has the messages.
 */
#include "wattshed.h"

#include <fcntl.h>
#include <signal.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include "miscadmin.h"
#include "pgstat.h"
#include "storage/fd.h"
#include "storage/ipc.h"
#include "storage/latch.h"

typedef struct Header {
	uint32 kind, size;
} Header;

static pid_t reader_pid;
static int reader_socket = -1;

static void stop_reader(int code, Datum unused) {
	if (reader_socket < 0)
		return;
	close(reader_socket);
	ReleaseExternalFD();
	reader_socket = -1;
	kill(reader_pid, SIGKILL);
	while (waitpid(reader_pid, NULL, 0) < 0 && errno == EINTR)
		;
}

/* make_sockets counts the first against the backend's files. The caller soon closes the second. */
static void make_sockets(int ends[2]) {
	if (!AcquireExternalFD())
		ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_RESOURCES), errmsg("the session has too many scans open at once"));
	if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0, ends) < 0) {
		ReleaseExternalFD();
		ereport(ERROR, errcode_for_socket_access(), errmsg("could not make a socket for the reader: %m"));
	}
}

/* spawn returns an errno. The reader gets a group of its own, since PostgreSQL cancels a statement by a signal to the backend's group. */
static int spawn(char *program, int input) {
	posix_spawn_file_actions_t files;
	posix_spawnattr_t attributes;
	sigset_t no_signals;
	sigemptyset(&no_signals);
	posix_spawn_file_actions_init(&files);
	posix_spawnattr_init(&attributes);
	posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP | POSIX_SPAWN_SETSIGMASK);
	posix_spawnattr_setsigmask(&attributes, &no_signals);
	int failure = posix_spawn_file_actions_adddup2(&files, input, STDIN_FILENO);
	failure = failure ? failure : posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
	failure = failure ? failure : posix_spawn(&reader_pid, program, &files, &attributes, (char *[]){program, NULL}, environ);
	posix_spawnattr_destroy(&attributes);
	posix_spawn_file_actions_destroy(&files);
	return failure;
}

static void start_reader(void) {
	static bool stops_at_exit;
	if (!stops_at_exit)
		on_proc_exit(stop_reader, 0);
	stops_at_exit = true;

	char *program = psprintf("%s/wattshed-reader", pkglib_path);
	int ends[2];
	make_sockets(ends);
	int failure = spawn(program, ends[1]);
	close(ends[1]);
	if (failure) {
		close(ends[0]);
		ReleaseExternalFD();
		ereport(ERROR, errcode(ERRCODE_SYSTEM_ERROR), errmsg("could not start %s: %s", program, strerror(failure)));
	}
	reader_socket = ends[0];
}

static bool pass_socket(int socket) {
	union {
		struct cmsghdr header;
		char bytes[CMSG_SPACE(sizeof socket)];
	} rights = {.header = {.cmsg_len = CMSG_LEN(sizeof socket), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS}};
	memcpy(CMSG_DATA(&rights.header), &socket, sizeof socket);
	struct msghdr message = {.msg_iov = &(struct iovec){.iov_base = "S", .iov_len = 1},
		.msg_iovlen = 1,
		.msg_control = &rights,
		.msg_controllen = sizeof rights};
	return sendmsg(reader_socket, &message, MSG_NOSIGNAL) == 1;
}

static void await(Stream *stream, int event) {
	if (WaitLatchOrSocket(MyLatch, WL_LATCH_SET | WL_EXIT_ON_PM_DEATH | event, stream->socket, -1, PG_WAIT_EXTENSION) & WL_LATCH_SET)
		ResetLatch(MyLatch);
	CHECK_FOR_INTERRUPTS();
}

/* transfer sends or receives all of some bytes, and heeds a cancel while it waits. */
static void transfer(Stream *stream, int event, char *bytes, size_t size) {
	while (size > 0) {
		ssize_t done = event == WL_SOCKET_READABLE ? recv(stream->socket, bytes, size, 0) : send(stream->socket, bytes, size, MSG_NOSIGNAL);
		if (done > 0) {
			bytes += done;
			size -= done;
		} else if (done < 0 && (errno == EAGAIN || errno == EINTR))
			await(stream, event);
		else
			ereport(ERROR, errcode(ERRCODE_FDW_ERROR), errmsg("the session's wattshed-reader ended before its answer did"),
				errhint("Run the query again. PostgreSQL's log may have the cause."));
	}
}

void ws_close(Stream *stream) {
	if (stream->socket < 0)
		return;
	close(stream->socket);
	ReleaseExternalFD();
	stream->socket = -1;
}

static void close_with_memory(void *stream) { ws_close(stream); }

Stream *ws_stream(void) {
	Stream *stream = palloc(sizeof(Stream));
	*stream = (Stream){.socket = -1, .memory = CurrentMemoryContext, .closer = {.func = close_with_memory, .arg = stream}};
	initStringInfo(&stream->message);
	MemoryContextRegisterResetCallback(CurrentMemoryContext, &stream->closer);
	return stream;
}

/* try_open fails if the reader has ended. */
static bool try_open(Stream *stream) {
	if (reader_socket < 0)
		start_reader();
	int ends[2];
	make_sockets(ends);
	stream->socket = ends[0];
	bool is_passed = pass_socket(ends[1]);
	close(ends[1]);
	if (!is_passed) {
		ws_close(stream);
		stop_reader(0, 0);
	}
	return is_passed;
}

void ws_open(Stream *stream, StringInfo request) {
	ws_close(stream);
	if (!try_open(stream) && !try_open(stream))
		ereport(
			ERROR, errcode(ERRCODE_FDW_ERROR), errmsg("wattshed-reader ends as soon as it starts; PostgreSQL's log may have the cause"));
	transfer(stream, WL_SOCKET_WRITEABLE, request->data, request->len);
}

static void warn_once(Stream *stream, char *warning) {
	if (list_member(stream->warnings, makeString(warning)))
		return;
	MemoryContext before = MemoryContextSwitchTo(stream->memory);
	stream->warnings = lappend(stream->warnings, makeString(pstrdup(warning)));
	MemoryContextSwitchTo(before);
	ereport(WARNING, errmsg("%s", warning));
}

/* A failure is its SQLSTATE, its message and its hint, each ended by a zero. */
static void fail(const char *state) {
	const char *message = state + strlen(state) + 1, *hint = message + strlen(message) + 1;
	ereport(ERROR, errcode(MAKE_SQLSTATE(state[0], state[1], state[2], state[3], state[4])), errmsg("%s", message),
		hint[0] ? errhint("%s", hint) : 0);
}

bool ws_receive(Stream *stream) {
	for (StringInfo message = &stream->message;;) {
		Header header;
		transfer(stream, WL_SOCKET_READABLE, (char *)&header, sizeof header);
		resetStringInfo(message);
		enlargeStringInfo(message, header.size);
		transfer(stream, WL_SOCKET_READABLE, message->data, header.size);
		const int64 *words = (int64 *)message->data;
		switch (header.kind) {
		case 'R':
			stream->rows = words[0];
			stream->words = words + 2;
			stream->texts = (char *)(stream->words + words[1]);
			return true;
		case 'W':
			warn_once(stream, message->data);
			break;
		case 'E':
			ws_close(stream);
			return false;
		case 'F':
			fail(message->data);
			break;
		default:
			elog(ERROR, "wattshed-reader is of another build than the extension; connect again");
		}
	}
}

const char *ws_text(Stream *stream, int64 word) { return stream->texts + word; }
