# The lab runs behind the third round's bars

This page decides nothing. It lists every pair of runs that [the bars](../third-round-bars.md) sum up. The figures are seconds of excess, and "perfect" is the lower p99 of the two fluid swarms.
No turn was wrong or failed in any run.

| swarm and seed | `--slow` | perfect p99 | 55b2be3, p99 | mean | new commit | p99 | mean |
|---|--:|--:|--:|--:|---|--:|--:|
| `bad-night` 101 | 2 | 25.6 | 71.2 | 30.9 | 58808ff | 64.7 | 31.6 |
| `bad-night` 102 | 2 | 23.0 | 72.0 | 29.6 | 58808ff | 58.0 | 27.5 |
| `bad-night` 103 | 2 | 22.4 | 74.5 | 29.7 | 58808ff | 57.7 | 28.0 |
| `cold-tail` 101 | 1 | 2.8 | 17.0 | 5.7 | 58808ff | 6.6 | 3.1 |
| `cold-tail` 102 | 1 | 2.6 | 21.1 | 6.9 | 58808ff | 6.7 | 3.4 |
| `cold-tail` 103 | 1 | 2.8 | 21.4 | 6.8 | 58808ff | 6.5 | 3.5 |
| `donor-exodus` 101 | 1 | 5.1 | 128.4 | 16.5 | 58808ff | 44.9 | 5.9 |
| `donor-exodus` 102 | 1 | 5.2 | 169.8 | 18.2 | 58808ff | 42.5 | 4.5 |
| `donor-exodus` 103 | 1 | 5.1 | 143.6 | 21.1 | 58808ff | 12.4 | 3.4 |
| `home-links` 101 | 1 | 40.7 | 83.6 | 38.3 | 58808ff | 68.7 | 33.2 |
| `home-links` 102 | 1 | 39.3 | 68.2 | 32.7 | 58808ff | 64.1 | 29.5 |
| `home-links` 103 | 1 | 43.2 | 89.4 | 40.3 | 58808ff | 79.3 | 35.9 |
| large 101 | 2 | 11.4 | 35.4 | 10.4 | 58808ff | 17.9 | 7.4 |
| large 102 | 2 | 116.0 | 205.2 | 91.5 | 58808ff | 170.1 | 74.9 |
| large 102 | 2 | 116.0 | 205.2 | 91.5 | 1578d31 | 157.5 | 76.6 |
| large 103 | 2 | 10.8 | 52.8 | 24.0 | 58808ff | 42.1 | 19.6 |
| large 104 | 2 | 4.7 | 74.2 | 34.7 | 58808ff | 63.6 | 26.5 |
| large 105 | 2 | 3.3 | 58.1 | 17.1 | 58808ff | 15.9 | 7.4 |
| large 106 | 1 | 3.3 | 39.5 | 2.8 | 58808ff | 11.6 | 0.6 |
| large 107 | 3 | 3.3 | 65.1 | 6.7 | 58808ff | 37.3 | 2.8 |
| large 108 | 2 | 187.8 | 197.8 | 126.2 | 58808ff | 202.5 | 126.8 |
| large 108 | 2 | 187.8 | 197.8 | 126.2 | 1578d31 | 211.1 | 128.1 |
| large 109 | 3 | 161.3 | 183.0 | 87.8 | 58808ff | 200.2 | 87.4 |
| large 109 | 3 | 161.3 | 183.0 | 87.8 | 1578d31 | 169.9 | 81.4 |
| large 110 | 2 | 9.0 | 26.5 | 6.8 | 58808ff | 8.3 | 3.7 |
| large 111 | 2 | 4.1 | 71.5 | 29.8 | 58808ff | 76.1 | 29.7 |
| large 112 | 2 | 3.8 | 19.5 | 3.6 | 58808ff | 5.1 | 1.5 |
| large 113 | 3 | 48.3 | 69.1 | 19.9 | 58808ff | 58.5 | 16.3 |
| large 113 | 3 | 48.3 | 69.1 | 19.9 | 1578d31 | 59.9 | 16.5 |
| large 114 | 3 | 153.1 | 174.7 | 94.6 | 58808ff | 189.8 | 95.1 |
| large 114 | 3 | 153.1 | 174.7 | 94.6 | 1578d31 | 169.4 | 90.3 |
| large 115 | 2 | 4.3 | 46.0 | 13.2 | 58808ff | 17.9 | 7.6 |
| large 116 | 3 | 9.2 | 30.3 | 4.2 | 58808ff | 7.3 | 1.1 |
| large 117 | 2 | 55.7 | 189.9 | 72.5 | 58808ff | 111.0 | 59.8 |
| large 117 | 2 | 55.7 | 189.9 | 72.5 | 1578d31 | 110.2 | 60.0 |
| large 118 | 2 | 14.8 | 87.0 | 17.4 | 58808ff | 18.0 | 3.7 |
| large 119 | 2 | 4.6 | 30.2 | 8.7 | 58808ff | 9.9 | 4.1 |
| large 120 | 1 | 10.6 | 76.7 | 28.7 | 58808ff | 46.4 | 21.4 |
| large 121 | 1 | 3.3 | 25.2 | 6.1 | 58808ff | 7.3 | 2.1 |
| large 122 | 1 | 3.4 | 104.6 | 41.5 | 58808ff | 70.7 | 26.9 |
| large 123 | 2 | 216.9 | 259.3 | 154.8 | 58808ff | 239.6 | 143.0 |
| large 123 | 2 | 216.9 | 259.3 | 154.8 | 1578d31 | 244.7 | 150.0 |
| large 124 | 1 | 5.7 | 93.8 | 10.7 | 58808ff | 49.3 | 3.1 |
| `launch-small` 101 | 1 | 10.0 | 27.1 | 9.8 | 58808ff | 24.4 | 9.6 |
| `launch-small` 102 | 1 | 9.5 | 27.3 | 10.2 | 58808ff | 22.9 | 9.6 |
| `launch-small` 103 | 1 | 12.5 | 31.1 | 11.3 | 58808ff | 26.7 | 10.5 |
| `launch-small` 101 | 2 | 10.0 | 26.0 | 9.6 | 58808ff | 23.5 | 9.4 |
| `launch-small` 102 | 2 | 9.5 | 28.9 | 9.9 | 58808ff | 22.2 | 9.3 |
| `launch-small` 103 | 2 | 12.5 | 33.9 | 11.5 | 58808ff | 28.3 | 10.4 |
| small with loss 101 | 1 | 83.8 | 202.4 | 131.4 | 58808ff | 204.3 | 127.4 |
| small with loss 102 | 1 | 17.1 | 30.1 | 13.7 | 58808ff | 29.3 | 13.0 |
| small with loss 103 | 1 | 142.0 | 237.3 | 167.3 | 58808ff | 254.2 | 170.3 |
| small with loss 104 | 1 | 2.6 | 15.1 | 8.1 | 58808ff | 7.9 | 4.9 |
| small with loss 105 | 1 | 37.6 | 168.8 | 74.1 | 58808ff | 145.1 | 61.7 |
| small with loss 106 | 1 | 41.8 | 126.1 | 42.3 | 58808ff | 77.1 | 30.5 |
| small with loss 107 | 1 | 11.9 | 47.5 | 24.6 | 58808ff | 30.9 | 16.9 |
| small with loss 108 | 1 | 7.9 | 51.2 | 23.5 | 58808ff | 37.7 | 19.3 |
| small with loss 109 | 1 | 90.2 | 157.4 | 56.2 | 58808ff | 127.4 | 56.6 |
| small with loss 110 | 1 | 114.2 | 171.4 | 120.1 | 58808ff | 157.5 | 118.0 |
| small with loss 111 | 1 | 3.7 | 17.1 | 6.5 | 58808ff | 9.7 | 4.8 |
| small with loss 112 | 1 | 9.5 | 31.4 | 15.8 | 58808ff | 24.3 | 12.9 |
| small with loss 113 | 1 | 6.6 | 22.7 | 10.1 | 58808ff | 14.5 | 6.2 |
| small with loss 114 | 1 | 15.1 | 64.7 | 34.0 | 58808ff | 42.1 | 19.3 |
| small with loss 115 | 1 | 33.1 | 34.3 | 5.4 | 58808ff | 27.9 | 2.5 |
| small with loss 116 | 1 | 2.6 | 26.8 | 8.0 | 58808ff | 12.9 | 5.4 |
| small with loss 117 | 1 | 55.5 | 90.7 | 28.8 | 58808ff | 70.0 | 23.1 |
| small with loss 118 | 1 | 15.3 | 47.5 | 7.2 | 58808ff | 48.3 | 4.8 |
| small with loss 119 | 1 | 26.9 | 66.3 | 18.0 | 58808ff | 65.9 | 14.8 |
| small with loss 120 | 1 | 7.7 | 40.3 | 7.9 | 58808ff | 30.0 | 4.2 |
| small with loss 121 | 1 | 22.3 | 43.0 | 14.8 | 58808ff | 37.0 | 10.9 |
| small with loss 122 | 1 | 7.0 | 77.1 | 34.0 | 58808ff | 59.7 | 25.8 |
| small with loss 123 | 1 | 11.2 | 28.9 | 8.0 | 58808ff | 22.0 | 4.3 |
| small with loss 124 | 1 | 10.5 | 40.3 | 14.8 | 58808ff | 47.3 | 10.3 |
| small with loss 125 | 1 | 24.0 | 107.0 | 36.1 | 58808ff | 88.4 | 28.5 |
| small with loss 126 | 1 | 5.3 | 20.1 | 8.5 | 58808ff | 18.0 | 7.2 |
| small with loss 127 | 1 | 1.6 | 29.4 | 11.6 | 58808ff | 23.9 | 8.6 |
| small with loss 128 | 1 | 21.6 | 32.5 | 9.6 | 58808ff | 28.1 | 8.5 |
| small with loss 129 | 1 | 54.7 | 192.5 | 62.6 | 58808ff | 85.8 | 26.1 |
| small with loss 130 | 1 | 9.3 | 70.7 | 28.2 | 58808ff | 55.8 | 25.8 |
| small with loss 131 | 1 | 2.8 | 11.7 | 5.9 | 58808ff | 9.8 | 4.7 |
| small with loss 132 | 1 | 47.2 | 95.8 | 43.9 | 58808ff | 77.9 | 44.5 |
| small with loss 133 | 1 | 59.9 | 128.2 | 43.5 | 58808ff | 81.0 | 37.5 |
| small with loss 134 | 1 | 105.2 | 155.9 | 66.8 | 58808ff | 142.6 | 64.4 |
| small with loss 135 | 1 | 5.1 | 41.9 | 13.9 | 58808ff | 23.7 | 10.9 |
| small with loss 136 | 1 | 12.0 | 30.3 | 13.5 | 58808ff | 25.7 | 12.4 |
| small with loss 137 | 1 | 10.0 | 41.2 | 23.3 | 58808ff | 32.1 | 18.5 |
| small with loss 138 | 1 | 71.7 | 143.6 | 48.5 | 58808ff | 117.4 | 49.7 |
| small with loss 139 | 1 | 4.3 | 37.5 | 16.6 | 58808ff | 34.2 | 13.3 |
| small with loss 140 | 1 | 124.4 | 186.6 | 68.1 | 58808ff | 162.8 | 58.0 |
| small with loss 141 | 1 | 16.8 | 65.1 | 7.7 | 58808ff | 19.4 | 5.6 |
| small with loss 142 | 1 | 107.8 | 146.6 | 55.9 | 58808ff | 120.3 | 41.6 |
| small with loss 143 | 1 | 14.0 | 40.3 | 12.5 | 58808ff | 34.6 | 7.1 |
| small with loss 144 | 1 | 58.3 | 47.2 | 5.7 | 58808ff | 18.9 | 2.3 |
| small with loss 145 | 1 | 28.0 | 44.2 | 5.8 | 58808ff | 39.4 | 3.2 |
| small with loss 146 | 1 | 20.0 | 50.8 | 16.4 | 58808ff | 37.3 | 12.9 |
| small with loss 147 | 1 | 10.6 | 69.2 | 31.4 | 58808ff | 45.0 | 20.6 |
| small with loss 148 | 1 | 73.3 | 138.4 | 49.6 | 58808ff | 99.1 | 33.1 |
| `real-routing` 101 | 1 | 46.2 | 87.7 | 32.3 | 58808ff | 84.1 | 31.8 |
| `real-routing` 102 | 1 | 47.9 | 86.0 | 34.0 | 58808ff | 76.9 | 32.5 |
| `real-routing` 103 | 1 | 47.8 | 96.1 | 35.7 | 58808ff | 96.7 | 36.6 |
| small 101 | 1 | 83.8 | 211.3 | 119.6 | 58808ff | 182.9 | 121.2 |
| small 102 | 1 | 17.1 | 28.4 | 10.9 | 58808ff | 21.3 | 10.0 |
| small 103 | 1 | 142.0 | 224.0 | 159.4 | 58808ff | 225.9 | 155.4 |
| small 104 | 1 | 2.6 | 13.5 | 5.3 | 58808ff | 5.0 | 2.4 |
| small 105 | 1 | 37.6 | 148.2 | 64.5 | 58808ff | 114.0 | 53.7 |
| small 106 | 1 | 41.8 | 113.6 | 37.3 | 58808ff | 60.9 | 23.2 |
| small 107 | 1 | 11.9 | 43.6 | 18.7 | 58808ff | 19.9 | 10.9 |
| small 108 | 1 | 7.9 | 42.3 | 16.4 | 58808ff | 34.8 | 14.2 |
| small 109 | 1 | 90.2 | 144.4 | 50.8 | 58808ff | 113.5 | 51.7 |
| small 110 | 1 | 114.2 | 189.7 | 110.5 | 58808ff | 147.7 | 110.7 |
| small 111 | 1 | 3.7 | 7.1 | 2.3 | 58808ff | 4.1 | 1.7 |
| small 112 | 1 | 9.5 | 23.4 | 10.4 | 58808ff | 21.6 | 8.7 |
| small 113 | 1 | 6.6 | 12.3 | 5.3 | 58808ff | 10.8 | 4.3 |
| small 114 | 1 | 15.1 | 47.5 | 23.5 | 58808ff | 19.4 | 11.5 |
| small 115 | 1 | 33.1 | 18.4 | 2.5 | 58808ff | 17.3 (void) | 1.4 |
| small 116 | 1 | 2.6 | 12.9 | 4.7 | 58808ff | 10.6 | 3.6 |
| small 117 | 1 | 55.5 | 75.7 | 21.5 | 58808ff | 62.4 | 19.2 |
| small 118 | 1 | 15.3 | 32.1 | 1.4 | 58808ff | 46.6 | 0.1 |
| small 119 | 1 | 26.9 | 57.8 | 13.5 | 58808ff | 61.1 | 13.1 |
| small 120 | 1 | 7.7 | 23.8 | 3.3 | 58808ff | 22.6 | 2.2 |
| small 121 | 1 | 22.3 | 32.6 | 9.8 | 58808ff | 32.9 | 8.5 |
| small 122 | 1 | 7.0 | 66.2 | 26.8 | 58808ff | 59.3 | 23.7 |
| small 123 | 1 | 11.2 | 25.9 | 5.0 | 58808ff | 18.2 | 2.2 |
| small 124 | 1 | 10.5 | 41.9 | 10.9 | 58808ff | 28.5 | 5.8 |
| small 125 | 1 | 24.0 | 92.1 | 28.4 | 58808ff | 75.7 | 24.3 |
| small 126 | 1 | 5.3 | 12.8 | 4.4 | 58808ff | 9.6 | 3.6 |
| small 127 | 1 | 1.6 | 23.4 | 7.7 | 58808ff | 20.0 | 5.9 |
| small 128 | 1 | 21.6 | 25.8 | 7.5 | 58808ff | 25.7 | 7.5 |
| small 129 | 1 | 54.7 | 169.5 | 51.0 | 58808ff | 70.9 | 18.1 |
| small 130 | 1 | 9.3 | 56.6 | 23.0 | 58808ff | 43.4 | 21.4 |
| small 131 | 1 | 2.8 | 5.6 | 2.5 | 58808ff | 4.4 | 1.7 |
| small 132 | 1 | 47.2 | 87.0 | 36.6 | 58808ff | 74.9 | 41.7 |
| small 133 | 1 | 59.9 | 108.3 | 36.2 | 58808ff | 72.1 | 33.1 |
| small 134 | 1 | 105.2 | 144.3 | 58.3 | 58808ff | 133.3 | 55.6 |
| small 135 | 1 | 5.1 | 31.4 | 10.2 | 58808ff | 19.9 | 7.7 |
| small 136 | 1 | 12.0 | 26.1 | 10.7 | 58808ff | 19.2 | 9.0 |
| small 137 | 1 | 10.0 | 40.5 | 19.7 | 58808ff | 25.1 | 15.2 |
| small 138 | 1 | 71.7 | 116.6 | 41.4 | 58808ff | 107.3 | 43.7 |
| small 139 | 1 | 4.3 | 29.9 | 10.7 | 58808ff | 29.5 | 8.6 |
| small 140 | 1 | 124.4 | 170.0 | 60.2 | 58808ff | 160.8 | 56.1 |
| small 141 | 1 | 16.8 | 16.3 | 4.6 | 58808ff | 16.2 | 4.1 |
| small 142 | 1 | 107.8 | 135.6 | 47.7 | 58808ff | 118.2 | 39.1 |
| small 143 | 1 | 14.0 | 26.8 | 8.1 | 58808ff | 21.6 | 2.9 |
| small 144 | 1 | 58.3 | 20.0 | 2.0 | 58808ff | 12.8 | 0.1 |
| small 145 | 1 | 28.0 | 40.1 | 2.4 | 58808ff | 26.3 | 1.1 |
| small 146 | 1 | 20.0 | 37.2 | 11.4 | 58808ff | 33.8 | 10.4 |
| small 147 | 1 | 10.6 | 63.5 (void) | 26.0 | 58808ff | 56.0 (void) | 24.0 |
| small 148 | 1 | 73.3 | 94.9 | 36.3 | 58808ff | 83.6 | 26.3 |
| `walled-in` 101 | 1 | 17.4 | 28.3 | 6.4 | 58808ff | 24.3 | 5.5 |
| `walled-in` 102 | 1 | 3.1 | 26.1 | 6.4 | 58808ff | 12.1 | 3.2 |
| `walled-in` 103 | 1 | 66.6 | 65.2 | 11.6 | 58808ff | 40.7 | 8.9 |
