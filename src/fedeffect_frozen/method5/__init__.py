"""Method 5. A module that is not in this folder is the same as method 4's."""

from fedeffect_frozen import method4

__path__ += method4.__path__
