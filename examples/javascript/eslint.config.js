const javascript = require('@eslint/js');
const globals = require('globals');

module.exports = [
  javascript.configs.recommended,
  { languageOptions: { sourceType: 'commonjs', globals: globals.node } },
];
