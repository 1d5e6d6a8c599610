/* Each model lists the conditions that it can drop as an mtype. Compiling with -DWEAK=NAME drops one. */
#ifndef WEAK
#define WEAK 0
#endif
#define weak(condition) (WEAK == condition)

#define NEVER 9
#define larger(a, b) ((a) > (b) -> (a) : (b))

/* Sets v to any value below count, which is at most 5. */
inline pick(v, count) {
	if
	:: v = 0
	:: count > 1 -> v = 1
	:: count > 2 -> v = 2
	:: count > 3 -> v = 3
	:: count > 4 -> v = 4
	fi
}
