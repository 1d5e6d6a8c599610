package consume

import "testing"

func TestAFetchHasAboutOneRequestOfEachPartitionAndRoomForAWholeBatch(t *testing.T) {
	for _, c := range []struct{ packed, unpacked, want int64 }{
		{1000, 1000, batchBytes}, {1000, 8000, batchBytes / 8}, {10, 8000, batchBytes / 16}, {0, 0, batchBytes / 16},
		{batchBytes, 8 * batchBytes, 3 * batchBytes / 2}, {8 * batchBytes, 8 * batchBytes, mostPartitionBytes},
	} {
		if got := partitionBytes(c.packed, c.unpacked); int64(got) != c.want {
			t.Errorf("%+v gives %d", c, got)
		}
	}
}
