//go:build !amd64

package vector

func sumWhere(*uint64, *uint64, int, *Sieve, *Sum) int { return 0 }
