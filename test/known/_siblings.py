"""What these scripts share."""
from rig import *

MIN, HOUR, DAY = 60 * S, 3600 * S, 86400 * S
