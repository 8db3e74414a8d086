"""Method 7. A module that is not in this folder is the same as method 6's."""

from fedeffect_frozen import method6

__path__ += method6.__path__
