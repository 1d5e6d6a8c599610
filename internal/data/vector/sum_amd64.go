package vector

//go:noescape
func sumWhere(keys, numbers *uint64, count int, sieve *Sieve, sum *Sum) (rows int)
